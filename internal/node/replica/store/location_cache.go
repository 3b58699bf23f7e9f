package store

import (
	"hash/maphash"
	"sync"

	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	// locationsPerSet is the associativity of the cache. A set fills two CPU cache lines.
	locationsPerSet     = 7
	locationSetsPerCore = 32 << 10
	maxLocationSetCount = 8 * locationSetsPerCore
)

// locationCache remembers where recently written or shown texts are, which spares a search hit its
// lookup in Pebble. An entry is only a hint: the record's checksum covers the key, a file's number is
// never used again, and the text of a key never changes. So nothing has to invalidate it.
type locationCache struct {
	seed maphash.Seed
	sets []locationSet
}

// locationSet is ordered from the most recently used entry. An unused one has the file number 0.
type locationSet struct {
	mutex   sync.Mutex
	entries [locationsPerSet]locationEntry
}

type locationEntry struct {
	// keyTag is the half of the key's hash that does not select the set.
	keyTag   uint32
	location textfile.Location
}

func newLocationCache() locationCache {
	return locationCache{maphash.MakeSeed(), make([]locationSet, min(pressure.GetBudgetCoreCount()*locationSetsPerCore, maxLocationSetCount))}
}

// exchangeLocation returns the location of key, or the zero value. It stores location unless that is the zero value.
func (c *locationCache) exchangeLocation(key []byte, location textfile.Location) (previous textfile.Location) {
	keyHash := maphash.Bytes(c.seed, key)
	set, keyTag := &c.sets[uint32(keyHash)%uint32(len(c.sets))], uint32(keyHash>>32)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	index := 0
	for index < locationsPerSet-1 && set.entries[index].keyTag != keyTag {
		index++
	}
	if set.entries[index].keyTag == keyTag {
		previous = set.entries[index].location
	}
	if location.File == 0 {
		location = previous
	}
	if location.File != 0 {
		copy(set.entries[1:], set.entries[:index])
		set.entries[0] = locationEntry{keyTag, location}
	}
	return previous
}

// ReadHitText is ReadText for the hits of searches. It may still find a text that has been swept.
func (s *Store) ReadHitText(key TextKey, consume func(id, text []byte) error) error {
	encodedKey := key.encode(tableTexts)
	if location := s.locations.exchangeLocation(encodedKey, textfile.Location{}); location.File != 0 {
		buffer := textfile.NewBuffer()
		defer buffer.Release()
		// After an error, such as a relocation, the lookup decides whether anything is damaged.
		if record, err := s.texts.Read(encodedKey, location, buffer); err == nil {
			return s.reportTextError(consumeRecord(record, consume))
		}
	}
	return s.readText(key, func(location textfile.Location) { s.locations.exchangeLocation(encodedKey, location) }, consume)
}

// PrefetchHitText starts reading a text into the page cache, so that the disk reads of a page's hits overlap.
func (s *Store) PrefetchHitText(key TextKey) {
	encodedKey := key.encode(tableTexts)
	location := s.locations.exchangeLocation(encodedKey, textfile.Location{})
	if location.File == 0 {
		// ReadHitText repeats a lookup that fails, and reports it.
		_, _ = s.readValue(encodedKey, func(value []byte) (err error) {
			_, location, err = decodeTextValue(value)
			return err
		})
		s.locations.exchangeLocation(encodedKey, location)
	}
	s.texts.Prefetch(location)
}

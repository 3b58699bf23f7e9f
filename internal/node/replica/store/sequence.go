package store

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/load/pacer"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	// A read that takes longer than slowReadDuration has probably missed the page cache.
	slowReadDuration = 60 * time.Microsecond
	// prefetchTextCount is the number of disk reads that a TextSequence keeps in flight.
	prefetchTextCount = 64
)

// TextSequence reads texts whose keys are known in advance. It finds them with one iterator, and
// prefetches them once it meets one that is not in the page cache. It is not safe for concurrent use.
type TextSequence struct {
	reader Reader
	keys   []TextKey
	// locations is parallel to keys. It is zero for a text that is absent or inline.
	locations []textfile.Location
	// nextIndex is the index of the next key to be read. prefetchedCount is 0 until a read is slow.
	nextIndex, prefetchedCount int
}

// NewTextSequence prepares to read keys in that order, which is cheapest if it is ascending.
func (r Reader) NewTextSequence(keys []TextKey) (*TextSequence, error) {
	iterator, err := r.source.NewIter(nil)
	if err != nil {
		return nil, err
	}
	sequence := &TextSequence{reader: r, keys: keys, locations: make([]textfile.Location, len(keys))}
	var yielder pacer.Yielder
	for i := 0; i < len(keys) && err == nil; i++ {
		yielder.Yield()
		sequence.locations[i], err = seekLocation(iterator, keys[i].encode(tableTexts))
	}
	return sequence, errors.Join(err, iterator.Close())
}

// seekLocation returns the zero location if the text is absent or inline.
func seekLocation(iterator *pebble.Iterator, key []byte) (textfile.Location, error) {
	if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
		return textfile.Location{}, iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return textfile.Location{}, err
	}
	_, location, err := decodeTextValue(value)
	return location, err
}

// ReadText is Reader.ReadText, for any key, except that it may still return a text that was swept
// after NewTextSequence. It is fast for the next key of the sequence.
func (s *TextSequence) ReadText(key TextKey, consume func(id, text []byte) error) error {
	if s.nextIndex == len(s.keys) || s.keys[s.nextIndex] != key {
		return s.reader.ReadText(key, consume)
	}
	files, location := s.reader.store.texts, s.locations[s.nextIndex]
	s.nextIndex++
	buffer, start := textfile.NewBuffer(), time.Now()
	defer buffer.Release()
	record, err := files.Read(key.encode(tableTexts), location, buffer)
	if err != nil {
		// The text is absent, inline, relocated or damaged.
		return s.reader.ReadText(key, consume)
	}
	if s.prefetchedCount > 0 || time.Since(start) > slowReadDuration {
		end := min(s.nextIndex+prefetchTextCount, len(s.keys))
		for s.prefetchedCount = max(s.prefetchedCount, s.nextIndex); s.prefetchedCount < end; s.prefetchedCount++ {
			files.Prefetch(s.locations[s.prefetchedCount])
		}
	}
	return consumeRecord(record, consume)
}

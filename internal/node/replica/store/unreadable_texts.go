package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// maxUnreadableTextCount bounds the memory of an unreadableSet, and the result of ListUnreadableTexts.
const maxUnreadableTextCount = 1 << 16

// unreadableSet holds the texts that were found damaged since Open, and have not been repaired. Some may have been deleted since.
type unreadableSet struct {
	mutex sync.Mutex
	keys  map[TextKey]struct{}
}

// addKey replaces an arbitrary key if the set is full.
func (u *unreadableSet) addKey(key TextKey) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.keys[key] = struct{}{}
	for other := range u.keys {
		if len(u.keys) <= maxUnreadableTextCount {
			return
		}
		delete(u.keys, other)
	}
}

func (u *unreadableSet) removeKey(key TextKey) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.keys, key)
}

func (u *unreadableSet) listKeys() []TextKey {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Collect(maps.Keys(u.keys))
}

// ListUnreadableTexts returns the encoded keys of the stored texts in keys that are known to be damaged. It reads no text.
func (s *Store) ListUnreadableTexts(keys keyspace.Range) (encodedKeys [][]byte, _ error) {
	for _, key := range s.unreadableTexts.listKeys() {
		if !keys.Contains(key.Key) {
			continue
		}
		encodedKey := key.encode(tableTexts)
		isStored, err := s.readValue(encodedKey, func([]byte) error { return nil })
		if err != nil {
			return nil, err
		}
		if isStored {
			encodedKeys = append(encodedKeys, encodedKey)
		}
	}
	return encodedKeys, nil
}

// RepairTexts durably replaces the stored copy of each of texts that is unreadable. It never adds a text, so a deleted one stays deleted.
func (s *Store) RepairTexts(texts []*pb.StoredText) error {
	for _, text := range texts {
		if err := s.repairText(text); err != nil {
			return err
		}
	}
	return s.Sync()
}

func (s *Store) repairText(text *pb.StoredText) error {
	key, err := decodeTextKey(text.Key)
	if err != nil {
		return err
	}
	defer s.texts.PinFiles()()
	buffer := textfile.NewBuffer()
	defer buffer.Release()
	encodedKey := key.encode(tableTexts)
	_, err = s.readValue(encodedKey, func(value []byte) error {
		record, location, err := decodeTextValue(value)
		if record != nil || err != nil {
			return err
		}
		if _, damage := s.texts.Read(encodedKey, location, buffer); damage != nil {
			return s.replaceRecord(key, location, text.Record)
		}
		return nil
	})
	return err
}

// replaceRecord writes record in place of the damaged one at location.
func (s *Store) replaceRecord(key TextKey, location textfile.Location, record []byte) error {
	pending := relocation{records: textfile.NewBuffer()}
	defer pending.records.Release()
	pending.addText(key.encode(tableTexts), location, record)
	err := s.commitRelocation(&pending)
	if err == nil {
		s.unreadableTexts.removeKey(key)
	}
	return err
}

package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// maxUnreadableTextCount bounds the memory of an unreadableSet, and the result of ListUnreadableTexts.
const maxUnreadableTextCount = 1 << 16

const (
	unreadableFileName                 = "unreadable-texts"
	unreadableMagic    statefile.Magic = "GSUT"
)

// unreadableSet holds the texts that were found damaged, and have not been repaired. Some may have been deleted since.
type unreadableSet struct {
	mutex sync.Mutex
	keys  map[TextKey]struct{}
	// isUnsaved means that keys differs from the file.
	isUnsaved bool
}

// addKey replaces an arbitrary key if the set is full.
func (u *unreadableSet) addKey(key TextKey) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	_, isKnown := u.keys[key]
	u.keys[key], u.isUnsaved = struct{}{}, u.isUnsaved || !isKnown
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
	if _, isKnown := u.keys[key]; isKnown {
		delete(u.keys, key)
		u.isUnsaved = true
	}
}

// setUnsaved returns the previous value.
func (u *unreadableSet) setUnsaved(isUnsaved bool) (wasUnsaved bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	wasUnsaved, u.isUnsaved = u.isUnsaved, isUnsaved
	return wasUnsaved
}

func (u *unreadableSet) listKeys() []TextKey {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Collect(maps.Keys(u.keys))
}

// loadUnreadableTexts ignores a missing or damaged file, since the next read of each text finds its damage again.
func (s *Store) loadUnreadableTexts() {
	saved := &pb.TextKeyList{}
	if statefile.Read(s.config.FS, s.config.FS.PathJoin(s.config.Directory, unreadableFileName), unreadableMagic, saved) != nil {
		return
	}
	for _, encodedKey := range saved.Keys {
		if key, err := decodeTextKey(encodedKey); err == nil {
			s.unreadableTexts.keys[key] = struct{}{}
		}
	}
}

// saveUnreadableTexts lets the store ask for those texts after a restart. Its calls must not overlap.
func (s *Store) saveUnreadableTexts() error {
	if !s.unreadableTexts.setUnsaved(false) {
		return nil
	}
	listed, err := s.ListUnreadableTexts(keyspace.FullRange)
	if err == nil {
		err = statefile.Write(s.config.FS, s.config.FS.PathJoin(s.config.Directory, unreadableFileName), unreadableMagic, &pb.TextKeyList{Keys: listed.Keys})
	}
	if err != nil {
		s.unreadableTexts.setUnsaved(true)
	}
	return err
}

// ListUnreadableTexts returns the stored texts in keys that are known to be damaged. It reads no text.
func (s *Store) ListUnreadableTexts(keys keyspace.Range) (*pb.TextKeyList, error) {
	listed := &pb.TextKeyList{}
	for _, key := range s.unreadableTexts.listKeys() {
		if !keys.Contains(key.Key) {
			continue
		}
		var digest []byte
		encodedKey := key.encode(tableTexts)
		isStored, err := s.readValue(encodedKey, func([]byte) error { return nil })
		if err == nil && isStored {
			err = s.ScanDocuments(keyspace.Range{First: key.Key, Last: key.Key}, func(document Document) error {
				if document.GetTextKey() == key {
					digest = bytes.Clone(document.TextDigest)
				}
				return nil
			})
			listed.Keys, listed.Digests = append(listed.Keys, encodedKey), append(listed.Digests, digest)
		}
		if err != nil {
			return nil, err
		}
	}
	return listed, nil
}

// DecodeDocumentKey returns the key of the document that a key of the text table belongs to.
func DecodeDocumentKey(encodedTextKey []byte) (keyspace.Key, error) {
	key, err := decodeTextKey(encodedTextKey)
	return key.Key, err
}

// BuildTextRecord returns the record of the text table for the content of the document id.
func BuildTextRecord(id string, content *pb.Content) []byte {
	return append(appendName(nil, id), content.Text...)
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
		s.unreadableTexts.removeKey(key)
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

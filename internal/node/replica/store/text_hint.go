package store

import (
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// TextHint is a recent location of a text, with which a read needs no lookup in Pebble. 0 is no location.
// A hint needs no invalidation: the record's checksum covers the key, and the text of a key never changes.
type TextHint uint64

// The fields of a TextHint, from the lowest bits. It has only the low bits of the file number.
const (
	hintLengthBits = 19
	hintOffsetBits = 27
	hintFileBits   = 64 - hintLengthBits - hintOffsetBits
)

// HintedText is a text with its hint.
type HintedText struct {
	Key  TextKey
	Hint TextHint
}

// newTextHint returns 0 for a record of 512 KiB or more, whose lookup costs little beside its read.
func newTextHint(location textfile.Location) TextHint {
	if location.Length >= 1<<hintLengthBits || location.Offset >= 1<<hintOffsetBits {
		return 0
	}
	return (TextHint(location.File)<<hintOffsetBits|TextHint(location.Offset))<<hintLengthBits | TextHint(location.Length)
}

// getLocation assumes the highest file number up to lastFile that has the hint's low bits.
func (h TextHint) getLocation(lastFile textfile.Number) textfile.Location {
	return textfile.Location{
		File:   lastFile - (lastFile-textfile.Number(h>>(hintLengthBits+hintOffsetBits)))%(1<<hintFileBits),
		Offset: uint32(h >> hintLengthBits % (1 << hintOffsetBits)), Length: uint32(h % (1 << hintLengthBits)),
	}
}

// ReadHintedText is ReadText that tries the hint first, so it may find a text that has been swept. It returns the hint for the next read.
func (r Reader) ReadHintedText(text HintedText, consume func(id, text []byte) error) (TextHint, error) {
	buffer := textfile.NewBuffer()
	defer buffer.Release()
	if files := r.store.texts; text.Hint != 0 {
		// After an error, such as a relocation, the lookup decides whether anything is damaged.
		if record, err := files.Read(text.Key.encode(tableTexts), text.Hint.getLocation(files.GetLastNumber()), buffer); err == nil {
			return text.Hint, r.store.reportTextError(consumeRecord(record, consume))
		}
	}
	location, err := r.lookUpAndReadText(text.Key, buffer, consume)
	return newTextHint(location), err
}

// IsTextCached returns false if a read at hint would wait for the disk.
func (r Reader) IsTextCached(hint TextHint) bool {
	return hint == 0 || r.store.texts.IsCached(hint.getLocation(r.store.texts.GetLastNumber()))
}

// CacheTexts reads the texts at hints into the page cache, all at once.
func (r Reader) CacheTexts(hints []TextHint) {
	files := r.store.texts
	for _, hint := range hints {
		files.Prefetch(hint.getLocation(files.GetLastNumber()))
	}
	for _, hint := range hints {
		// A neighbor's read may have cached either end.
		location := hint.getLocation(files.GetLastNumber())
		files.WaitForPrefetch(location)
		location.Length = 1
		files.WaitForPrefetch(location)
	}
}

// ScanTextHints visits the texts of keys in key order, superseded ones included.
func (r Reader) ScanTextHints(keys keyspace.Range, visit func(HintedText)) error {
	return r.scanSpan(getRangeSpan(tableTexts, keys), func(encodedKey, value []byte) error {
		key, err := decodeTextKey(encodedKey)
		if err != nil {
			return err
		}
		_, location, err := decodeTextValue(value)
		visit(HintedText{key, newTextHint(location)})
		return err
	})
}

// ObserveRelocations makes the store pass the new hints of the texts that it moves to observe, in key order. observe must not use the store.
func (s *Store) ObserveRelocations(observe func([]HintedText)) {
	s.garbage.sweepMutex.Lock()
	defer s.garbage.sweepMutex.Unlock()
	s.observeRelocations = observe
}

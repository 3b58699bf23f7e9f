package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// A value of the text table starts with one of these bytes. What follows is the text's record,
// which is the document's ID and the encoded text, or the location of that record. Only a full disk
// makes a record inline.
const (
	inlineRecord  = 0
	locatedRecord = 1
)

// ErrTextNotFound means that a text was superseded and has been swept.
var ErrTextNotFound = errors.New("text is not in the store")

// decodeTextValue returns either the record, as a subslice, or else nil and its location.
func decodeTextValue(value []byte) (record []byte, location textfile.Location, err error) {
	switch {
	case len(value) > 1 && value[0] == inlineRecord:
		return value[1:], location, nil
	case len(value) > 1 && value[0] == locatedRecord:
		location, err = textfile.DecodeLocation(value[1:])
		return nil, location, err
	default:
		return nil, location, fmt.Errorf("%w: text table value of %d bytes has no known type", ErrCorrupt, len(value))
	}
}

func setLocation(batch *pebble.Batch, key []byte, location textfile.Location) error {
	value := [16]byte{locatedRecord}
	return batch.Set(key, location.Append(value[:1]), nil)
}

// pendingTexts is the texts of a Pebble batch that are not yet in a file.
type pendingTexts struct {
	keys    [][]byte
	records *textfile.Buffer
	// hints is parallel to the keys of the last commit. It is empty if the disk was full.
	hints          []TextHint
	hasDamagedText bool
}

// addText adds the record that is the concatenation of parts. It retains key.
func (p *pendingTexts) addText(key []byte, parts ...[]byte) {
	if p.records == nil {
		p.records = textfile.NewBuffer()
	}
	p.keys = append(p.keys, key)
	p.records.AddRecord(key, parts...)
}

// addDamagedText adds an empty record that fails its checksum, so each read of it asks the other replicas.
func (p *pendingTexts) addDamagedText(key []byte) {
	p.addText(key)
	p.records.InvalidateLastRecord()
	p.hasDamagedText = true
}

func (p *pendingTexts) getSize() int {
	if p.records == nil {
		return 0
	}
	return p.records.GetSize()
}

func (p *pendingTexts) release() {
	if p.records != nil {
		p.records.Release()
	}
	p.keys, p.records, p.hasDamagedText = nil, nil, false
}

// commitWithTexts appends texts to a file with one write, and commits batch with their locations.
// On a full disk they go into the batch instead, so that the revocations behind them in the log are
// applied for as long as the memtables have room.
func (s *Store) commitWithTexts(batch *pebble.Batch, texts *pendingTexts) error {
	if texts.records == nil {
		return s.commitBatch(batch)
	}
	defer texts.release()
	texts.hints = texts.hints[:0]
	appended, finishAppend, err := s.texts.Append(textfile.NewRecords, texts.records)
	// An inline record has no checksum that could mark it as damaged.
	isInline := diskspace.IsFull(err) && !texts.hasDamagedText
	if err == nil {
		defer finishAppend()
	} else if !isInline {
		return err
	}
	for i, key := range texts.keys {
		if isInline {
			err = batch.Set(key, append([]byte{inlineRecord}, texts.records.GetValue(i)...), nil)
		} else {
			location := texts.records.GetLocation(appended, i)
			texts.hints = append(texts.hints, newTextHint(location))
			err = setLocation(batch, key, location)
		}
		if err != nil {
			return err
		}
	}
	return s.commitBatch(batch)
}

// recordReader is textfile.Set.Read or Store.readOrRepairRecord.
type recordReader func(key []byte, location textfile.Location, buffer *textfile.Buffer) ([]byte, error)

// resolveRecord returns the record that a value of the text table holds or refers to. The result
// may be a subslice of value or of buffer.
func resolveRecord(key, value []byte, buffer *textfile.Buffer, read recordReader) ([]byte, error) {
	record, location, err := decodeTextValue(value)
	if record != nil || err != nil {
		return record, err
	}
	return read(key, location, buffer)
}

func consumeRecord(record []byte, consume func(id, text []byte) error) error {
	id, text, err := cutName(record)
	if err != nil {
		return err
	}
	return consume(id, text)
}

// ReadText passes a document's ID and encoded text to consume, which must not retain them. A
// Batch cannot read the texts that it has written before it is committed.
func (r Reader) ReadText(key TextKey, consume func(id, text []byte) error) error {
	_, err := r.ReadHintedText(HintedText{Key: key}, consume)
	return err
}

// lookUpAndReadText returns the zero location for an inline record.
func (r Reader) lookUpAndReadText(key TextKey, buffer *textfile.Buffer, consume func(id, text []byte) error) (location textfile.Location, _ error) {
	encodedKey := key.encode(tableTexts)
	readOnce := func(read recordReader) error {
		found, err := r.readValue(encodedKey, func(value []byte) error {
			record, err := resolveRecord(encodedKey, value, buffer, read)
			if err != nil {
				return err
			}
			_, location, _ = decodeTextValue(value)
			return consumeRecord(record, consume)
		})
		if err == nil && !found {
			return fmt.Errorf("%w: key=%s, timestamp=%d", ErrTextNotFound, key.Key, key.Timestamp)
		}
		return err
	}
	err := readOnce(r.store.texts.Read)
	if _, isUnreadable := errors.AsType[*textfile.ReadError](err); isUnreadable {
		// The text may have been relocated between the lookup and the read. Under a pin it cannot be.
		defer r.store.texts.PinFiles()()
		err = readOnce(r.store.readOrRepairRecord)
	}
	return location, r.store.reportTextError(err)
}

// reportTextError passes corruption to Config.OnFatalError. The caller must know that no file
// that it tried to read has been retired.
func (s *Store) reportTextError(err error) error {
	if errors.Is(err, textfile.ErrNoFile) {
		err = errors.Join(ErrCorrupt, err)
	}
	if errors.Is(err, ErrCorrupt) {
		s.config.OnFatalError(err)
	}
	return err
}

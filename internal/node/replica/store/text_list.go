package store

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	// A read that takes longer than slowReadDuration has probably missed the page cache.
	slowReadDuration = 60 * time.Microsecond
	// prefetchTextCount is the number of disk reads that ReadListedTexts keeps in flight.
	prefetchTextCount = 64
	fieldsPerText     = 5
)

// ListTexts finds the texts of keys, which is cheapest if they ascend, so that another process can read them.
func (r Reader) ListTexts(keys []TextKey) (*pb.TextList, error) {
	iterator, err := r.source.NewIter(nil)
	if err != nil {
		return nil, err
	}
	list := &pb.TextList{Directory: r.store.texts.GetDirectory(), Fields: make([]uint64, 0, fieldsPerText*len(keys))}
	var encodedKey []byte
	var yielder pressure.Yielder
	for _, key := range keys {
		yielder.Yield()
		encodedKey = key.appendEncoded(encodedKey[:0], tableTexts)
		location, err := seekLocation(iterator, encodedKey)
		if err != nil {
			return nil, errors.Join(err, iterator.Close())
		}
		list.Fields = append(list.Fields, key.Key.OrgHash, key.Key.DocumentHash, uint64(key.Timestamp),
			uint64(location.File), uint64(location.Offset)<<32|uint64(location.Length))
	}
	return list, iterator.Close()
}

func getListedText(list *pb.TextList, index int) (TextKey, textfile.Location) {
	fields := list.Fields[index*fieldsPerText:]
	return TextKey{keyspace.Key{OrgHash: fields[0], DocumentHash: fields[1]}, keyspace.Timestamp(fields[2])},
		textfile.Location{File: textfile.Number(fields[3]), Offset: uint32(fields[4] >> 32), Length: uint32(fields[4])}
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

// ReadListedTexts passes the texts of list to consume, which must not retain them. It skips those that are absent,
// inline, relocated or damaged: only Reader.ReadText can tell these apart. It prefetches once a read is slow.
func ReadListedTexts(list *pb.TextList, consume func(index int, key TextKey, id, text []byte) error) (err error) {
	files, buffer := textfile.NewReader(list.Directory), textfile.NewBuffer()
	defer buffer.Release()
	var encodedKey []byte
	textCount, prefetchedCount := len(list.Fields)/fieldsPerText, 0
	for index := 0; index < textCount && err == nil; index++ {
		key, location := getListedText(list, index)
		encodedKey = key.appendEncoded(encodedKey[:0], tableTexts)
		start := time.Now()
		record, readErr := files.Read(encodedKey, location, buffer)
		if time.Since(start) > slowReadDuration {
			for prefetchedCount = max(prefetchedCount, index+1); prefetchedCount < min(index+prefetchTextCount, textCount); prefetchedCount++ {
				_, next := getListedText(list, prefetchedCount)
				files.Prefetch(next)
			}
		}
		if readErr == nil {
			err = consumeRecord(record, func(id, text []byte) error { return consume(index, key, id, text) })
		}
	}
	return errors.Join(err, files.Close())
}

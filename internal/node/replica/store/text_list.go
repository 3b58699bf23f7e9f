package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	// A read that takes longer than slowReadDuration has missed the page cache, or was preempted.
	slowReadDuration = 60 * time.Microsecond
	// prefetchStepBytes is what ReadListedTexts requests from the disk at once.
	prefetchStepBytes = 4 << 20
	// pagingPrefetchStepBytes replaces it on a paging node, where each read of a search would wait behind all of those.
	pagingPrefetchStepBytes = 64 << 10
	// One request covers records that are up to maxPrefetchGapBytes apart, and ends after maxPrefetchBytes.
	maxPrefetchGapBytes = 8 << 10
	maxPrefetchBytes    = 128 << 10
	fieldsPerText       = 5
)

// ListTexts finds texts, so that another process can read them. It looks up only those without a hint.
func (r Reader) ListTexts(texts []HintedText) (*pb.TextList, error) {
	iterator, err := r.source.NewIter(nil)
	if err != nil {
		return nil, err
	}
	list := &pb.TextList{Directory: r.store.texts.GetDirectory(), Fields: make([]uint64, 0, fieldsPerText*len(texts))}
	lastFile := r.store.texts.GetLastNumber()
	for _, text := range texts {
		key, location := text.Key, text.Hint.getLocation(lastFile)
		if text.Hint == 0 {
			if location, err = seekLocation(iterator, key.encode(tableTexts)); err != nil {
				return nil, errors.Join(err, iterator.Close())
			}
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
// inline, relocated or damaged: only Reader.ReadText can tell these apart. Once a read has needed the disk,
// it loads all remaining texts into the page cache, in the order of the files.
func ReadListedTexts(list *pb.TextList, consume func(index int, key TextKey, id, text []byte) error) (err error) {
	files, buffer := textfile.NewReader(list.Directory), textfile.NewBuffer()
	defer buffer.Release()
	var encodedKey []byte
	textCount, isLoaded, initialBlockCount := len(list.Fields)/fieldsPerText, false, countReadBlocks()
	for index := 0; index < textCount && err == nil; index++ {
		key, location := getListedText(list, index)
		encodedKey = key.appendEncoded(encodedKey[:0], tableTexts)
		start := time.Now()
		record, readErr := files.Read(encodedKey, location, buffer)
		if !isLoaded && time.Since(start) > slowReadDuration && countReadBlocks() > initialBlockCount {
			isLoaded = true
			loadExtents(files, listExtents(list, index+1, textCount), list.IsPaging)
		}
		if readErr == nil {
			err = consumeRecord(record, func(id, text []byte) error { return consume(index, key, id, text) })
		}
	}
	return errors.Join(err, files.Close())
}

// loadExtents bounds the bytes in the disk's queue.
func loadExtents(files *textfile.Reader, extents []textfile.Location, isPaging bool) {
	stepBytes, queuedBytes := uint32(prefetchStepBytes), uint32(0)
	if isPaging {
		stepBytes = pagingPrefetchStepBytes
	}
	for _, extent := range extents {
		if files.Prefetch(extent); queuedBytes+extent.Length >= stepBytes {
			files.WaitForPrefetch(extent)
			queuedBytes = 0
		} else {
			queuedBytes += extent.Length
		}
	}
}

// countReadBlocks returns the number of blocks that this process has read from disks.
func countReadBlocks() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return int64(usage.Inblock)                  //nolint:unconvert // The field has 32 bits on some systems.
}

// listExtents returns ascending ranges of the files that cover the texts of list from first to end.
func listExtents(list *pb.TextList, first, end int) []textfile.Location {
	locations := make([]textfile.Location, end-first)
	for i := range locations {
		_, locations[i] = getListedText(list, first+i)
	}
	return mergeExtents(locations)
}

// mergeExtents sorts locations, and returns ascending ranges of the files that cover them.
func mergeExtents(locations []textfile.Location) (extents []textfile.Location) {
	slices.SortFunc(locations, compareLocations)
	for _, next := range locations {
		if len(extents) > 0 {
			last := &extents[len(extents)-1]
			if length := next.Offset + next.Length - last.Offset; last.File == next.File && length <= min(last.Length+maxPrefetchGapBytes+next.Length, maxPrefetchBytes) {
				last.Length = length
				continue
			}
		}
		extents = append(extents, next)
	}
	return extents
}

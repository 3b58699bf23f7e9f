package store

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

const (
	textKeyBytes      = keyPrefixBytes + 8
	fieldsPerLocation = 3
	// textIndexBytes precede each record in the response to a pb.CopyTextsRequest.
	textIndexBytes = 4
)

var errOfferEnded = errors.New("the snapshot of the requested texts is closed")

// textOffer lets the recipient of a manifest read the texts at its locations. Other replicas may have swept some of them.
type textOffer struct {
	id uint64
	// mutex is held for reading while a text is read, so that its file is still pinned.
	mutex    sync.RWMutex
	hasEnded bool
}

// OfferTexts makes WriteTo write a manifest, whose texts Store.SendTexts supplies until Close. FinishTransfer must follow.
func (s *Snapshot) OfferTexts() {
	s.transfer = &textOffer{id: rand.Uint64() | 1}
	s.store.transfers.offers.Store(s.transfer.id, s)
	s.store.transfers.runningCount.Add(1)
}

// IsManifest implements changelog.ManifestSnapshot.
func (s *Snapshot) IsManifest() bool { return s.transfer != nil }

func (s *Snapshot) withdrawTexts() {
	if s.IsManifest() {
		s.store.transfers.offers.Delete(s.transfer.id)
		s.transfer.mutex.Lock()
		defer s.transfer.mutex.Unlock()
		s.transfer.hasEnded = true
	}
}

// FindOffer returns nil unless transferID is that of an open manifest.
func (s *Store) FindOffer(transferID uint64) *Snapshot {
	found, _ := s.transfers.offers.Load(transferID)
	snapshot, _ := found.(*Snapshot)
	return snapshot
}

// readOfferedRecord returns an empty record for a text that is damaged on every replica.
func (s *Snapshot) readOfferedRecord(key []byte, location textfile.Location, buffer *textfile.Buffer) ([]byte, error) {
	s.transfer.mutex.RLock()
	defer s.transfer.mutex.RUnlock()
	if s.transfer.hasEnded {
		return nil, errOfferEnded
	}
	record, err := s.store.readOrRepairRecord(key, location, buffer)
	if errors.Is(err, ErrNoIntactCopy) {
		return nil, nil
	}
	return record, s.store.reportTextError(err)
}

// SendTexts writes the response to request, in the order of the files. offer is the result of FindOffer. Without one,
// it omits each text that the node cannot read from a file.
func (s *Store) SendTexts(request *pb.CopyTextsRequest, offer *Snapshot, response io.Writer) (err error) {
	keys := slices.Collect(slices.Chunk(request.Keys, textKeyBytes))
	if len(request.Keys)%textKeyBytes != 0 || offer != nil && len(request.Locations) != fieldsPerLocation*len(keys) {
		return fmt.Errorf("a request for texts has %d bytes of keys and %d fields of locations", len(request.Keys), len(request.Locations))
	}
	locations, readRecord := make([]textfile.Location, len(keys)), s.texts.Read
	if offer != nil {
		readRecord = offer.readOfferedRecord
		for i := range locations {
			fields := request.Locations[fieldsPerLocation*i:]
			locations[i] = textfile.Location{File: textfile.Number(fields[0]), Offset: fields[1], Length: fields[2]}
		}
	} else if err := s.lookUpLocations(keys, locations); err != nil {
		return err
	}
	for _, extent := range mergeExtents(slices.Clone(locations)) {
		s.texts.Prefetch(extent)
	}
	output, buffer := bufio.NewWriterSize(response, streamBufferBytes), textfile.NewBuffer()
	defer buffer.Release()
	var encoded []byte
	for _, index := range sortIndexes(locations, compareLocations) {
		record, err := readRecord(keys[index], locations[index], buffer)
		if err == nil {
			encoded = append(binary.BigEndian.AppendUint32(encoded[:0], uint32(index)), record...)
			err = frame.Write(output, encoded)
		} else if offer == nil || errors.Is(err, ErrTextUnreadable) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return output.Flush()
}

func (r Reader) lookUpLocations(keys [][]byte, locations []textfile.Location) error {
	iterator, err := r.source.NewIter(nil)
	if err != nil {
		return err
	}
	for _, index := range sortIndexes(keys, bytes.Compare) {
		if err == nil && keys[index][0] == tableTexts {
			locations[index], err = seekLocation(iterator, keys[index])
		}
	}
	return errors.Join(err, iterator.Close())
}

// sortIndexes returns the indexes of values in the order of their elements.
func sortIndexes[Value any](values []Value, compare func(a, b Value) int) []int {
	indexes := make([]int, len(values))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortFunc(indexes, func(a, b int) int { return compare(values[a], values[b]) })
	return indexes
}

func compareLocations(a, b textfile.Location) int {
	return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset))
}

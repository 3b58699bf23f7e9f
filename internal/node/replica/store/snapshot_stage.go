package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/multisource"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// The recipient of a manifest compares it with its own rows, fetches the texts that it lacks into staged files, and writes
// a staged snapshot: the rows that differ, with the locations of those texts. Nothing changes before the restore of that snapshot.
// journal/copies.md has the alternatives.
const (
	// deletionBit marks the table byte of a row that a staged snapshot deletes.
	deletionBit = 0x80
	// One request fetches about textBatchBytes, which are written in parts of textWriteBytes.
	textBatchBytes, textWriteBytes = 4 << 20, 1 << 20
)

// TextSources describes where a manifest's texts come from.
type TextSources struct {
	// Count includes source 0, which is the sender of the manifest.
	Count int
	// Download passes to consume what SendTexts writes on a source.
	Download func(ctx context.Context, source int, request *pb.CopyTextsRequest, consume func(io.Reader) error) error
	// CheckSpace can refuse the bytes that remain to be fetched. ReportProgress takes those that have arrived.
	CheckSpace     func(byteCount int64) error
	ReportProgress func(byteCount int)
}

// StagedSnapshot is the result of StageSnapshot.
type StagedSnapshot struct {
	store     *Store
	partition keyspace.PartitionID
	// base is nil if the snapshot replaces all rows.
	base  *pb.StoredPartition
	files *textfile.Stage
	// ChangedRowCount and FetchedBytes describe the difference.
	ChangedRowCount int
	FetchedBytes    int64
}

// missingText has the sender's location until it is fetched, and then the recipient's.
type missingText struct {
	key      [textKeyBytes]byte
	location textfile.Location
}

// IsBaseCurrent reports whether the snapshot can still be restored.
func (s *StagedSnapshot) IsBaseCurrent() bool {
	current, _, err := s.store.GetPartition(s.partition)
	return s.base == nil || err == nil && current.EqualVT(s.base)
}

// Discard deletes the staged files, unless a restore has adopted them. It must not overlap another call.
func (s *StagedSnapshot) Discard() {
	numbers := s.files.ListNumbers()
	s.store.logBackgroundError(context.Background(), s.store.texts.DiscardStagedFiles(func(number textfile.Number) bool { return slices.Contains(numbers, number) }))
}

// DiscardStagedFiles deletes the files of all staged snapshots. Those that an earlier process has accepted must have been restored.
func (s *Store) DiscardStagedFiles() {
	s.logBackgroundError(context.Background(), s.texts.DiscardStagedFiles(func(textfile.Number) bool { return true }))
}

// StageSnapshot writes the input of RestorePartition to output. manifest is the rest of the stream that header has started.
// Unless keepsRows, it takes nothing from the partition's present state.
func (s *Store) StageSnapshot(ctx context.Context, partition keyspace.PartitionID, header *pb.SnapshotHeader, manifest io.Reader, keepsRows bool,
	sources TextSources, output io.Writer,
) (_ *StagedSnapshot, err error) {
	staged, buffered := &StagedSnapshot{store: s, partition: partition, files: s.texts.NewStage()}, bufio.NewWriterSize(output, streamBufferBytes)
	defer func() {
		if err != nil {
			staged.Discard()
		}
	}()
	rows := &rowReader{input: bufio.NewReaderSize(manifest, streamBufferBytes)}
	missing, trailer, err := staged.writeChangedRows(ctx, header, rows, keepsRows, buffered)
	if err != nil {
		return nil, err
	}
	if err := staged.fetchTexts(ctx, header.TransferId, missing, sources); err != nil {
		return nil, err
	}
	for i := range missing {
		value := [16]byte{locatedRecord}
		if err := writeRow(buffered, missing[i].key[:], missing[i].location.Append(value[:1])); err != nil {
			return nil, err
		}
	}
	for _, number := range staged.files.ListNumbers() {
		trailer.StagedFileNumbers = append(trailer.StagedFileNumbers, uint32(number))
	}
	if !fault.IsInjected(fault.SkipStagedSync) {
		err = staged.files.Sync()
	}
	// A crash must not rewind the store to before base.
	if err == nil && staged.base != nil && !fault.IsInjected(fault.SkipStagedSync) {
		err = s.db.FlushUnlessCanceled(ctx)
	}
	return staged, cmp.Or(err, frame.Write(buffered, nil), frame.WriteMessage(buffered, trailer), buffered.Flush())
}

// openBase sets base if the partition is initialized, and returns a view in which it has no pending purge. Only a record or
// a redaction can then change a row that scanRows visits, and both change the partition's state.
func (s *StagedSnapshot) openBase(ctx context.Context, keepsRows bool) (*Snapshot, error) {
	if err := s.store.PurgeErasures(ctx); err != nil {
		return nil, err
	}
	view := s.store.NewSnapshot(s.partition)
	state, configuration, err := view.GetPartition(s.partition)
	if err == nil && keepsRows && configuration != nil {
		s.base, err = state, view.scanSpan(getRangeSpan(tablePurges, keyspace.DecodeRange(state.Range)), func(_, _ []byte) error {
			return fmt.Errorf("partition %d has applied an erasure during a snapshot", s.partition)
		})
	}
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	return view, nil
}

// writeChangedRows writes the header and the rows that differ from base, except for the missing texts, which it returns in key order.
func (s *StagedSnapshot) writeChangedRows(ctx context.Context, header *pb.SnapshotHeader, rows *rowReader, keepsRows bool, output *bufio.Writer,
) (missing []missingText, _ *pb.SnapshotTrailer, err error) {
	view, err := s.openBase(ctx, keepsRows)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	header.Base = s.base
	var rowDigest uint64
	// takeRow consumes the manifest's next row.
	takeRow := func(isPresent bool) (err error) {
		if rowDigest += hashRow(rows.key, rows.value); !isPresent {
			s.ChangedRowCount++
			if location, isLocated := decodeLocatedRow(rows.key, rows.value); isLocated {
				missing = append(missing, missingText{[textKeyBytes]byte(rows.key), location})
			} else {
				err = writeRow(output, rows.key, rows.value)
			}
		}
		if view.IsInterrupted() {
			return errSnapshotInterrupted
		}
		return cmp.Or(err, rows.readRow())
	}
	if err := cmp.Or(frame.WriteMessage(output, header), rows.readRow()); err != nil {
		return nil, nil, err
	}
	err = view.scanRows(s.partition, s.base, true, func(key, value []byte) error {
		for len(rows.key) > 0 && compareRowKeys(rows.key, key) < 0 {
			if err := takeRow(false); err != nil {
				return err
			}
		}
		if bytes.Equal(rows.key, key) {
			return takeRow(isSameValue(key, value, rows.value))
		}
		s.ChangedRowCount++
		return writeRow(output, append([]byte{key[0] | deletionBit}, key[1:]...), nil)
	})
	for err == nil && len(rows.key) > 0 {
		err = takeRow(false)
	}
	if err != nil {
		return nil, nil, err
	}
	trailer, err := rows.readTrailer()
	if err == nil && rowDigest != trailer.RowDigest {
		err = fmt.Errorf("the rows of a manifest have the digest %016x, expected %016x", rowDigest, trailer.RowDigest)
	}
	return missing, trailer, err
}

func decodeLocatedRow(key, value []byte) (location textfile.Location, isLocated bool) {
	if key[0] != tableTexts || len(key) != textKeyBytes {
		return location, false
	}
	record, location, err := decodeTextValue(value)
	return location, record == nil && err == nil
}

// isSameValue relies on the text of a key never changing. It keeps an intact text if the sender has lost its own.
func isSameValue(key, local, remote []byte) bool {
	localLocation, isLocalLocated := decodeLocatedRow(key, local)
	remoteLocation, isRemoteLocated := decodeLocatedRow(key, remote)
	if isLocalLocated && isRemoteLocated {
		return localLocation.Length == remoteLocation.Length || remoteLocation.IsEmpty()
	}
	return isRemoteLocated || bytes.Equal(local, remote) || fault.IsInjected(fault.KeepChangedRows) && key[0] == tableMemberships
}

// fetchTexts asks for the texts in the order of the sender's files. Other replicas have appended them in about the same order.
func (s *StagedSnapshot) fetchTexts(ctx context.Context, transferID uint64, texts []missingText, sources TextSources) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	download := multisource.Download[int, *missingText]{BatchBytes: textBatchBytes, GetSize: func(text *missingText) int64 { return int64(text.location.Length) }}
	for source := range sources.Count {
		download.Sources = append(download.Sources, source)
	}
	for i := range texts {
		download.Items, s.FetchedBytes = append(download.Items, &texts[i]), s.FetchedBytes+int64(texts[i].location.Length)
	}
	slices.SortFunc(download.Items, func(a, b *missingText) int { return compareLocations(a.location, b.location) })
	var writtenBytes atomic.Int64
	appendRecords := func(records *textfile.Buffer) (appended textfile.Location, err error) {
		if err = sources.CheckSpace(s.FetchedBytes - writtenBytes.Load()); err == nil {
			appended, err = s.files.Append(records)
		}
		if writtenBytes.Add(int64(records.GetSize())); err != nil {
			cancel(err)
		}
		return appended, err
	}
	download.FetchBatch = func(ctx context.Context, source int, batch []*missingText) ([]*missingText, error) {
		request, missing := &pb.CopyTextsRequest{}, slices.Clone(batch)
		for _, text := range batch {
			if request.Keys = append(request.Keys, text.key[:]...); source == 0 {
				request.TransferId, request.Locations = transferID, append(request.Locations, uint32(text.location.File), text.location.Offset, text.location.Length)
			}
		}
		err := sources.Download(ctx, source, request, func(response io.Reader) error {
			return receiveTexts(response, missing, sources.ReportProgress, appendRecords)
		})
		return slices.DeleteFunc(missing, func(text *missingText) bool { return text == nil }), err
	}
	if missing, err := download.FetchAll(ctx); len(missing) > 0 {
		return errors.Join(err, fmt.Errorf("no replica has sent %d of %d texts", len(missing), len(texts)))
	}
	return nil
}

// receiveTexts sets the location of each text that it has written, and replaces it in requested by nil.
func receiveTexts(response io.Reader, requested []*missingText, reportProgress func(byteCount int),
	appendRecords func(*textfile.Buffer) (textfile.Location, error),
) error {
	frames, records := frame.NewReader(bufio.NewReaderSize(response, streamBufferBytes)), textfile.NewBuffer()
	defer records.Release()
	var indexes []uint32
	for {
		encoded, readErr := frames.Read()
		if readErr == nil {
			if len(encoded) < textIndexBytes || int(binary.BigEndian.Uint32(encoded)) >= len(requested) || requested[binary.BigEndian.Uint32(encoded)] == nil {
				return fmt.Errorf("a frame of %d bytes names none of the %d requested texts", len(encoded), len(requested))
			}
			indexes = append(indexes, binary.BigEndian.Uint32(encoded))
			if records.AddRecord(requested[indexes[len(indexes)-1]].key[:], encoded[textIndexBytes:]); len(encoded) == textIndexBytes {
				records.InvalidateLastRecord() // Each read of it then asks the other replicas.
			}
			reportProgress(len(encoded))
		}
		if len(indexes) > 0 && (readErr != nil || records.GetSize() >= textWriteBytes) {
			appended, err := appendRecords(records)
			if err != nil {
				return err
			}
			for i, index := range indexes {
				if text := requested[index]; text != nil {
					text.location, requested[index] = records.GetLocation(appended, i), nil
				}
			}
			records.Reset()
			indexes = indexes[:0]
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

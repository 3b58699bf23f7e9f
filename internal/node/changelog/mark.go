package changelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/node/changelog/freshness"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

const (
	volatileDirectory = "/dev/shm"
	markLockSuffix    = ".lock"
	// A header is the magic number followed by the format version. Version 1 has no incarnation.
	markHeader         = "GSHW\x02\x00\x00\x00"
	markHeaderVersion1 = "GSHW\x01\x00\x00\x00"
	markBytes          = len(markHeader) + 4*8 + 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// highWaterMark is the last synced position of the write-ahead log, kept in volatile storage outside
// the data directory. An incarnation runs with one mark only, so a log of the mark's incarnation that
// contains the position holds everything that this incarnation ever acknowledged.
type highWaterMark struct {
	// file is nil if the machine has no volatile directory.
	file *os.File
	lock io.Closer
	// incarnation is 0, and the file is left as it is, until the log's incarnation is durable.
	incarnation atomic.Uint64
	slots       commitSlots
}

func getMarkPath(markDirectory string, nodeID NodeID) string {
	if markDirectory == "" {
		markDirectory = filepath.Join(volatileDirectory, fmt.Sprintf("genswitch-%d", os.Getuid()))
	}
	return filepath.Join(markDirectory, fmt.Sprintf("%010x.mark", uint64(nodeID)))
}

// RemoveMark deletes the high-water mark of a stopped node, as a reboot does. An empty
// markDirectory selects the default.
func RemoveMark(markDirectory string, nodeID NodeID) error {
	path := getMarkPath(markDirectory, nodeID)
	return errors.Join(os.RemoveAll(path), os.RemoveAll(path+markLockSuffix))
}

// openFile takes a lock, since the mark of a running node would also vouch for a copy of its disk.
func (m *highWaterMark) openFile(markDirectory string, nodeID NodeID) (err error) {
	if _, err := os.Stat(volatileDirectory); markDirectory == "" && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path := getMarkPath(markDirectory, nodeID)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if m.lock, err = vfs.Default.Lock(path + markLockSuffix); err != nil {
		return fmt.Errorf("lock %s, which another copy of this data directory may be using: %w", path, err)
	}
	if m.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return errors.Join(err, m.lock.Close())
	}
	return nil
}

func encodeMark(header string, position wal.Position, furtherFields ...uint64) []byte {
	data := append(make([]byte, 0, markBytes), header...)
	for _, field := range append([]uint64{uint64(position.Segment), position.Salt, uint64(position.Length)}, furtherFields...) {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// readPosition treats a mark that is damaged or of an unknown version as a missing one. The owner of a mark
// of version 1 is 0, as is the incarnation of a log that no later version has opened.
func (m *highWaterMark) readPosition() (owner incarnation, position wal.Position, isPresent bool) {
	data := make([]byte, markBytes)
	if m.file == nil {
		return 0, position, false
	}
	length, _ := io.ReadFull(m.file, data) // A failure leaves no valid mark in data.
	fields := data[len(markHeader):]
	position = wal.Position{
		Segment: wal.Sequence(binary.LittleEndian.Uint64(fields)),
		Salt:    binary.LittleEndian.Uint64(fields[8:]),
		Length:  int64(binary.LittleEndian.Uint64(fields[16:])),
	}
	owner = incarnation(binary.LittleEndian.Uint64(fields[24:]))
	if !bytes.Equal(encodeMark(markHeader, position, uint64(owner)), data[:length]) {
		return 0, position, bytes.Equal(encodeMark(markHeaderVersion1, position), data[:length])
	}
	return owner, position, true
}

func (m *highWaterMark) writePosition(position wal.Position) error {
	owner := incarnation(m.incarnation.Load())
	if m.file == nil || owner == 0 {
		return nil
	}
	_, err := m.file.WriteAt(encodeMark(markHeader, position, uint64(owner)), 0)
	return err
}

func (m *highWaterMark) closeFile() error {
	if m.file == nil {
		return nil
	}
	return errors.Join(m.file.Close(), m.lock.Close())
}

func (m *highWaterMark) classifyLog(nodeID NodeID, log *replayedLog, containsPosition func(wal.Position) bool) (freshness.LogFreshness, incarnation) {
	marked, position, hasMark := m.readPosition()
	return freshness.Evidence{
		Own: log.ownIncarnation, Marked: marked, Reported: incarnation(log.knownIncarnations[nodeID].GetValue()),
		HasMark: hasMark, HasMarkedPosition: hasMark && containsPosition(position),
	}.ClassifyLog()
}

// establishIncarnation continues the log's incarnation if the mark vouches for it. Otherwise one
// atomic append starts a new incarnation and makes every replica unproven. A current log of version
// 0.1.0 gets its first incarnation, and stays proven.
func (h *Host) establishIncarnation(log *replayedLog) error {
	logFreshness, latest := h.mark.classifyLog(h.config.NodeID, log, h.wal.ContainsPosition)
	commits, err := h.mark.readCommits()
	if err != nil {
		return fmt.Errorf("read the high-water mark: %w", err)
	}
	h.isDiskStale, h.commits.byGroup = logFreshness == freshness.LogStale, commits
	if err := h.startCommitFile(); err != nil {
		h.config.Logger.Warn("cannot use the commit file: damage to the end of the log may go unnoticed after a reboot", "error", err)
	}
	h.incarnations.wal, h.incarnations.own = h.wal, log.ownIncarnation
	h.incarnations.known.Store(&log.knownIncarnations)
	if logFreshness != freshness.LogCurrent || log.ownIncarnation == 0 {
		h.incarnations.own = latest.GetSuccessor(uint32(drawNonzeroBits(32)))
		records := []wal.Record{encodeIncarnationRecord(h.incarnations.own)}
		if logFreshness != freshness.LogCurrent && len(log.replicas) > 0 && !fault.IsInjected(fault.VoteFromOldDisk) {
			h.config.Logger.Warn("the disk may be old: replicas wait for their peers", "is_known_old", h.isDiskStale)
			states, err := log.replicas.markUnproven(h.isDiskStale, commits)
			if err != nil {
				return err
			}
			records = append(records, states...)
		}
		if err := h.waitUntilDurable(h.appendRecords(records...)); err != nil {
			return err
		}
	}
	// The log can end past the mark. Raft acknowledges those entries without another write.
	h.mark.incarnation.Store(uint64(h.incarnations.own))
	return h.waitUntilDurable(h.appendRecords())
}

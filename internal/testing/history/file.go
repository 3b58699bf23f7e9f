package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const (
	formatName    = "genswitch-history"
	formatVersion = 2
	// endLine completes a history. Without it, writes may be missing, and any verdict is unsound.
	endLine = `{"end":true}` + "\n"

	batchBytes = 256 << 10
)

type firstLine struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	Header
}

// Recorder writes a history file and owns its clock. It is safe for concurrent use.
type Recorder struct {
	origin time.Time
	// lastTime is the highest result of GetTime.
	lastTime atomic.Int64

	mutex      sync.Mutex
	file       *os.File
	compressor *zstd.Encoder
	err        error
}

// NewRecorder creates or truncates the file at path and starts the clock.
func NewRecorder(path string, header Header) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(true))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := &Recorder{origin: time.Now(), file: file, compressor: compressor}
	r.writeLine(firstLine{formatName, formatVersion, header})
	return r, nil
}

// GetTime reads the history's monotonic clock. Its results differ even if virtual time stands still, since the checker takes
// two calls that meet at one instant for concurrent.
func (r *Recorder) GetTime() Time {
	for {
		last := r.lastTime.Load()
		if now := max(time.Since(r.origin), Time(last+1)); r.lastTime.CompareAndSwap(last, int64(now)) {
			return now
		}
	}
}

// AddRecord appends record and retains nothing of it. Close reports any failure.
func (r *Recorder) AddRecord(record Record) { r.writeLine(&record) }

func (r *Recorder) writeLine(value any) {
	line, err := json.Marshal(value)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil {
		return
	}
	if r.err = err; err == nil {
		_, r.err = r.compressor.Write(append(line, '\n'))
	}
}

// Close completes the file. Every write that was sent must have been added before.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		_, r.err = io.WriteString(r.compressor, endLine)
	}
	err := errors.Join(r.err, r.compressor.Close(), r.file.Close())
	r.err = os.ErrClosed
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// scanFile passes the header to onHeader, then all records to onBatch, which runs concurrently.
func scanFile(path string, onHeader func(*Header) error, onBatch func([]Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	reader := bufio.NewReaderSize(decompressor, batchBytes)

	header, err := readHeader(reader)
	if err != nil {
		return err
	}
	if err := onHeader(header); err != nil {
		return err
	}
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	for isLast := false; !isLast; {
		var lines []byte
		if lines, isLast, err = readBatch(reader); err != nil {
			break
		}
		decoders.Go(func() error {
			records, err := decodeRecords(lines)
			if err != nil {
				return err
			}
			return onBatch(records)
		})
	}
	return errors.Join(err, decoders.Wait())
}

func readHeader(reader *bufio.Reader) (*Header, error) {
	line, err := reader.ReadBytes('\n')
	if err != nil {
		return nil, fmt.Errorf("read header: %w", err)
	}
	var first firstLine
	if err := json.Unmarshal(line, &first); err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	if first.Format != formatName || first.Version != formatVersion {
		return nil, fmt.Errorf("format is %q version %d, expected %q version %d",
			first.Format, first.Version, formatName, formatVersion)
	}
	return &first.Header, nil
}

// readBatch returns about batchBytes of whole lines, without endLine.
func readBatch(reader *bufio.Reader) (lines []byte, isLast bool, err error) {
	lines = make([]byte, 0, batchBytes+batchBytes/8)
	for len(lines) < batchBytes {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil, false, errors.New("the end record is missing: the recording was interrupted")
		} else if err != nil {
			return nil, false, fmt.Errorf("read records: %w", err)
		}
		if string(line) == endLine {
			// Reading to the end of the stream verifies its checksum.
			if count, err := io.Copy(io.Discard, reader); err != nil {
				return nil, false, fmt.Errorf("read records: %w", err)
			} else if count > 0 {
				return nil, false, fmt.Errorf("%d bytes follow the end record", count)
			}
			return lines, true, nil
		}
		lines = append(lines, line...)
	}
	return lines, false, nil
}

// decodeOptions configure the decoder of records, which is faster than that of encoding/json.
var decodeOptions = jsonv1.FormatDurationAsNano(true)

func decodeRecords(lines []byte) ([]Record, error) {
	var records []Record
	for line := range bytes.Lines(lines) {
		var record Record
		if err := jsonv2.Unmarshal(line, &record, decodeOptions); err != nil {
			return nil, fmt.Errorf("decode record %.80q: %w", line, err)
		}
		records = append(records, record)
	}
	return records, nil
}

package transfer

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync/atomic"
)

// Input is a file or a pipe to import.
type Input struct {
	// Name is its path. Its extensions select the format and the compression, unless the options do.
	Name   string
	Reader io.Reader
}

// inputFile is an Input during an import.
type inputFile struct {
	// displayName is empty if the import has no other input.
	displayName string
	options     SourceOptions
	reader      io.Reader
	// seeker is nil for a pipe.
	seeker      io.Seeker
	startOffset int64
	// spool is nil unless the input is CSV from a pipe.
	spool      *os.File
	validation csvValidation
	// hasDenyPath marks the paths of the deny list at which a validated hit has a value.
	hasDenyPath map[string]bool
	// byteCount counts the bytes read from all inputs of the import.
	byteCount *atomic.Int64
}

// addInputs prepares inputs without reading them. The caller calls closeInputs, even after an error.
func (m *importer) addInputs(inputs []Input) (err error) {
	for _, input := range inputs {
		file := &inputFile{options: m.options.SourceOptions, reader: input.Reader, byteCount: &m.inputByteCount}
		if m.inputs = append(m.inputs, file); len(inputs) > 1 {
			file.displayName = input.Name
		}
		format, compression := ParseExtensions(input.Name)
		file.options.Format, file.options.Compression = cmp.Or(file.options.Format, format), cmp.Or(file.options.Compression, compression)
		// A pipe is a Seeker that always fails.
		if seeker, canSeek := input.Reader.(io.Seeker); canSeek {
			if offset, err := seeker.Seek(0, io.SeekCurrent); err == nil {
				file.seeker, file.startOffset = seeker, offset
			}
		}
		if file.seeker == nil && file.options.Format == FormatCSV {
			if file.spool, err = createSpool(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *importer) hasPipe() bool {
	return slices.ContainsFunc(m.inputs, func(input *inputFile) bool { return input.seeker == nil })
}

func (m *importer) closeInputs() {
	for _, input := range m.inputs {
		if input.spool != nil {
			_ = input.spool.Close()
		}
	}
}

func (f *inputFile) Read(destination []byte) (int, error) {
	count, err := f.reader.Read(destination)
	f.byteCount.Add(int64(count))
	return count, err
}

func (f *inputFile) wrapError(err error) error {
	if f.displayName == "" {
		return err
	}
	return fmt.Errorf("%s: %w", f.displayName, err)
}

// readRecords passes each record to yield. It returns io.EOF after the last one, and nil if yield returns false.
func (f *inputFile) readRecords(yield func(record, error) bool) error {
	text, decompressor, err := f.options.openText(f)
	if err != nil {
		return err
	}
	defer func() { _ = decompressor.Close() }()
	var records source = &ndjsonSource{options: &f.options, input: text}
	if f.options.Format == FormatCSV {
		f.options.DecimalSeparator = f.validation.decimalSeparator
		table, err := newCSVTable(text, &f.options)
		if err != nil {
			return err
		}
		records = &csvSource{table, f.validation.validRowCount}
	}
	for {
		next, err := records.readRecord()
		if next.fileName = f.displayName; err != nil || !yield(next, nil) {
			return err
		}
	}
}

// iterateRecords yields the records of all inputs, and ends after the first error.
func (m *importer) iterateRecords() iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		for _, input := range m.inputs {
			if err := input.readRecords(yield); err == nil {
				return
			} else if err != io.EOF {
				yield(record{}, input.wrapError(err))
				return
			}
		}
	}
}

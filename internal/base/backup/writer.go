package backup

import (
	"bufio"
	"io"

	"github.com/go-json-experiment/json"
)

const bufferBytes = 256 << 10

// Writer writes one backup of CutVersion. It is not safe for concurrent use.
type Writer struct {
	output   *bufio.Writer
	manifest Manifest
	checksum lineChecksum
}

// NewWriter starts a backup. It sets header.Version.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	header.Version = CutVersion
	w := &Writer{output: bufio.NewWriterSize(output, bufferBytes), manifest: Manifest{Header: header}}
	return w, w.writeJSON(header)
}

// WriteLine adds a result of FormatLine.
func (w *Writer) WriteLine(line []byte) error {
	w.manifest.LineCount++
	return w.writeTerminatedLine(line)
}

// WriteTrailer completes and flushes the backup. A Reader refuses one without its trailer.
func (w *Writer) WriteTrailer() (Manifest, error) {
	w.manifest.Checksum, w.manifest.Position = w.checksum.String(), FormatPosition(w.manifest.CutID, w.manifest.ClusterID)
	if err := w.writeJSON(w.manifest.Trailer); err != nil {
		return Manifest{}, err
	}
	return w.manifest, w.output.Flush()
}

func (w *Writer) writeJSON(value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.writeTerminatedLine(line)
}

func (w *Writer) writeTerminatedLine(line []byte) error {
	w.checksum.addLine(line)
	if _, err := w.output.Write(line); err != nil {
		return err
	}
	return w.output.WriteByte('\n')
}

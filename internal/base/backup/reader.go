package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
)

const byteOrderMark = "\ufeff"

// Reader reads and verifies the uncompressed backups of a stream, which may be concatenated.
type Reader struct {
	scanner    *bufio.Scanner
	lineNumber int64
	// manifest and checksum belong to the backup of the last ReadHeader.
	manifest Manifest
	checksum lineChecksum
}

// NewReader returns a Reader that is positioned before the first header.
func NewReader(input io.Reader) *Reader {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, bufferBytes), MaxLineBytes)
	return &Reader{scanner: scanner}
}

// GetLineNumber returns the number, from 1, of the last line that was read from the stream.
func (r *Reader) GetLineNumber() int64 { return r.lineNumber }

// GetManifest describes the current backup. Its Trailer is valid once ReadLine has returned io.EOF.
func (r *Reader) GetManifest() Manifest { return r.manifest }

// ReadHeader starts the next backup. It returns io.EOF after the last one, and another error if the stream has none.
func (r *Reader) ReadHeader() (Header, error) {
	line, err := r.scanLine()
	switch {
	case errors.Is(err, io.EOF) && r.manifest.Version == 0:
		return Header{}, errors.New("the input is empty, expected a backup")
	case err != nil:
		return Header{}, err
	case !bytes.HasPrefix(line, []byte(HeaderPrefix)):
		return Header{}, fmt.Errorf("line %d is %.40q, expected the header of a backup; `genswitch import` reads other files", r.lineNumber, line)
	}
	header, err := parseHeader(line)
	if err != nil {
		return Header{}, fmt.Errorf("line %d: %w", r.lineNumber, err)
	}
	r.manifest, r.checksum = Manifest{Header: header}, lineChecksum{}
	if header.Version != FeedVersion {
		r.checksum.addLine(line)
	}
	return header, nil
}

func parseHeader(line []byte) (header Header, err error) {
	err = json.Unmarshal(line, &header, json.RejectUnknownMembers(true))
	switch {
	case header.Version > CutVersion || errors.Is(err, json.ErrUnknownName):
		return header, fmt.Errorf("the backup header %.200q is damaged or from a later release: this one reads format versions %d and %d", line, FeedVersion, CutVersion)
	case err != nil:
		return header, fmt.Errorf("the backup is truncated or damaged in its header: %v", err)
	case header.Version == FeedVersion && header.ClusterID+header.CutID+header.ParentCutID == "",
		header.Version == CutVersion && header.ClusterID != "" && header.CutID != "" && header.After == "":
		return header, nil
	default:
		return header, fmt.Errorf("the backup is damaged: %.200q is not a header of format version %d", line, header.Version)
	}
}

// ReadLine returns the next line of the current backup, which is valid until the next call. It returns io.EOF
// after it has verified the trailer, so no line is known to be intact before that.
func (r *Reader) ReadLine() ([]byte, error) {
	line, err := r.scanLine()
	switch {
	case errors.Is(err, io.EOF) || bytes.HasPrefix(line, []byte(HeaderPrefix)):
		return nil, fmt.Errorf("the backup is truncated: no trailer follows its %d lines; export it again", r.manifest.LineCount)
	case err != nil:
		return nil, err
	case bytes.HasPrefix(line, []byte(TrailerPrefix)):
		if err := r.verifyTrailer(line); err != nil {
			return nil, err
		}
		return nil, io.EOF
	}
	r.manifest.LineCount++
	r.checksum.addLine(line)
	return line, nil
}

func (r *Reader) verifyTrailer(line []byte) error {
	var trailer Trailer
	if err := json.Unmarshal(line, &trailer); err != nil {
		return fmt.Errorf("the backup is truncated or damaged in its trailer: %v", err)
	}
	if checksum := r.checksum.String(); r.manifest.LineCount != trailer.LineCount || checksum != trailer.Checksum {
		return fmt.Errorf("the backup is damaged: it has %d lines with checksum %s, expected %d with checksum %.16q", r.manifest.LineCount, checksum, trailer.LineCount, trailer.Checksum)
	}
	if expected := FormatPosition(r.manifest.CutID, r.manifest.ClusterID); r.manifest.Version != FeedVersion && trailer.Position != expected {
		return fmt.Errorf("the backup is damaged: its position is %.100q, expected %q", trailer.Position, expected)
	}
	r.manifest.Trailer = trailer
	return nil
}

// scanLine returns the next line that is not blank, without surrounding whitespace, or io.EOF.
func (r *Reader) scanLine() ([]byte, error) {
	for r.scanner.Scan() {
		r.lineNumber++
		if line := bytes.TrimSpace(bytes.TrimPrefix(r.scanner.Bytes(), []byte(byteOrderMark))); len(line) > 0 {
			return line, nil
		}
	}
	switch err := r.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("line %d exceeds the limit of %d bytes", r.lineNumber+1, MaxLineBytes)
	case err != nil:
		return nil, fmt.Errorf("read the backup after line %d: %w", r.lineNumber, err)
	}
	return nil, io.EOF
}

// ReadManifests verifies every backup of a stream.
func ReadManifests(input io.Reader) (manifests []Manifest, err error) {
	for reader := NewReader(input); ; {
		if _, err = reader.ReadHeader(); errors.Is(err, io.EOF) {
			return manifests, nil
		}
		for err == nil {
			_, err = reader.ReadLine()
		}
		if !errors.Is(err, io.EOF) {
			return nil, err
		}
		manifests = append(manifests, reader.GetManifest())
	}
}

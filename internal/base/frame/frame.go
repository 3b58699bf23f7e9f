// Package frame delimits byte strings and messages in a stream, each by a 4-byte big-endian length.
package frame

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// PrefixBytes is the overhead of one frame.
	PrefixBytes   = 4
	maxFrameBytes = 64 << 20
)

// Write writes one frame.
func Write(output *bufio.Writer, data []byte) error {
	if _, err := output.Write(binary.BigEndian.AppendUint32(output.AvailableBuffer(), uint32(len(data)))); err != nil {
		return err
	}
	_, err := output.Write(data)
	return err
}

// Marshaler is implemented by every type of package pb.
type Marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// WriteMessage writes message as one frame, in place if it fits the buffer.
func WriteMessage(output *bufio.Writer, message Marshaler) error {
	size := message.SizeVT()
	encoded := slices.Grow(binary.BigEndian.AppendUint32(output.AvailableBuffer(), uint32(size)), size)[:PrefixBytes+size]
	if _, err := message.MarshalToSizedBufferVT(encoded[PrefixBytes:]); err != nil {
		return err
	}
	_, err := output.Write(encoded)
	return err
}

// Reader reads frames.
type Reader struct {
	input    io.Reader
	buffer   []byte
	maxBytes int
}

// NewReader returns a reader of input, which it does not buffer.
func NewReader(input io.Reader) *Reader { return NewReaderWithLimit(input, maxFrameBytes) }

// NewReaderWithLimit is NewReader for frames of up to maxBytes.
func NewReaderWithLimit(input io.Reader, maxBytes int) *Reader {
	return &Reader{input: input, maxBytes: maxBytes}
}

// Read returns the next frame, which is valid until the next call, or io.EOF between frames.
func (r *Reader) Read() (data []byte, err error) {
	r.buffer, err = readFrame(r.input, r.buffer, r.maxBytes)
	return r.buffer, err
}

// ReadInto returns the next frame of input, in buffer if it fits, or io.EOF between frames.
func ReadInto(input io.Reader, buffer []byte) ([]byte, error) {
	return readFrame(input, buffer, maxFrameBytes)
}

func readFrame(input io.Reader, buffer []byte, maxBytes int) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], PrefixBytes)[:PrefixBytes]
	if _, err := io.ReadFull(input, buffer); err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint32(buffer))
	if length > maxBytes {
		return nil, fmt.Errorf("frame has %d bytes, limit %d", length, maxBytes)
	}
	buffer = slices.Grow(buffer[:0], length)[:length]
	_, err := io.ReadFull(input, buffer)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return buffer, err
}

// ReadMessage decodes the next frame into message.
func (r *Reader) ReadMessage(message interface{ UnmarshalVT([]byte) error }) error {
	data, err := r.Read()
	if err != nil {
		return err
	}
	return message.UnmarshalVT(data)
}

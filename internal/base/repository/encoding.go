package repository

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

const (
	// objectHeader is the magic number and the format version.
	objectHeader  = "GSBR\x01"
	checksumBytes = 8
	// maxObjectBytes, before and after compression, has room for the manifest of a million chunks.
	maxObjectBytes = 256 << 20
)

var errDamaged = errors.New("damaged")

// objectMessage is a type of package pb.
type objectMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	Reset()
}

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) { return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectBytes)) })
	// payloadBuffers hold uncompressed messages.
	payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// computeChecksum also covers name, so it detects a misplaced object.
func computeChecksum(name string, content []byte) uint64 {
	return xxh3.HashSeed(content, xxh3.HashString(name))
}

func encodeObject(name string, message objectMessage) ([]byte, error) {
	payload, size := payloadBuffers.Get().(*[]byte), message.SizeVT()
	defer payloadBuffers.Put(payload)
	*payload = slices.Grow((*payload)[:0], size)[:size]
	_, err := message.MarshalToSizedBufferVT(*payload)
	encoder, encoderErr := getEncoder()
	if err := errors.Join(err, encoderErr); err != nil {
		return nil, err
	}
	maxBytes := len(objectHeader) + encoder.MaxEncodedSize(size) + checksumBytes
	if maxBytes > maxObjectBytes {
		return nil, fmt.Errorf("the object has %d bytes, the limit is %d", maxBytes, maxObjectBytes)
	}
	content := encoder.EncodeAll(*payload, append(make([]byte, 0, maxBytes), objectHeader...))
	return binary.LittleEndian.AppendUint64(content, computeChecksum(name, content)), nil
}

// decodeObject does not count an intact object of another format version as damaged.
func decodeObject(name string, content []byte, message objectMessage) error {
	end := len(content) - checksumBytes
	if end < len(objectHeader) || binary.LittleEndian.Uint64(content[end:]) != computeChecksum(name, content[:end]) {
		return fmt.Errorf("%w: its %d bytes fail their checksum", errDamaged, len(content))
	}
	frame, hasHeader := bytes.CutPrefix(content[:end], []byte(objectHeader))
	if !hasHeader {
		return fmt.Errorf("its header is %q, expected %q: a later release has written it", content[:len(objectHeader)], objectHeader)
	}
	decoder, err := getDecoder()
	if err != nil {
		return err
	}
	payload := payloadBuffers.Get().(*[]byte)
	defer payloadBuffers.Put(payload)
	if *payload, err = decoder.DecodeAll(frame, (*payload)[:0]); err == nil {
		err = message.UnmarshalVT(*payload)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

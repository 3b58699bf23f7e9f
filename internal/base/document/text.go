// Package document encodes a document's title, body and sections. A router compresses them once, and they
// stay compressed in the log, the store and snapshots.
package document

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// MaxTextBytes limits the length of a title plus its body and sections.
const MaxTextBytes = 8 << 20

const (
	digestBytes      = 16
	blockHeaderBytes = 3
	// maxFrameBytes bounds what a snippet has to decompress. journal/request-path.md compares sizes.
	maxFrameBytes = 16 << 10
	// A shorter body would shrink by about a tenth, and need its own Huffman table at every read.
	maxRawBodyBytes = 255
	// contentTypeShift is the number of bits of a text's header that hold the title's length.
	contentTypeShift = 24
	// sectionsFlag follows the content type. A release without sections rejects it as an unknown content type.
	sectionsFlag = 1 << (contentTypeShift + 2)
)

var errMalformedText = errors.New("stored text has a malformed title length")

// A shared zstd.Encoder or Decoder would rotate through a fixed number of states, each of them out of the CPU caches.
var encoders = sync.Pool{New: func() any {
	// The log and the store have their own checksums.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(1))
	if err != nil {
		panic(err)
	}
	return encoder
}}

var decoders = sync.Pool{New: func() any {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*MaxTextBytes))
	if err != nil {
		panic(err)
	}
	return decoder
}}

func decompressFrames(frames, output []byte) ([]byte, error) {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	return decoder.DecodeAll(frames, output)
}

// EncodeContent is EncodeTypedContent without a content type.
func EncodeContent(title, body, attributes []byte) *pb.Content {
	return EncodeTypedContent(title, body, Undeclared, attributes)
}

// EncodeTypedContent builds a content register value. The title stays uncompressed, so that a hit
// without a snippet needs no decompression:
//
//	uvarint (has sections << 26 | content type << 24 | title length) | title | sections, if any | zstd frames of the body
//
// sections must be sorted by name, and number at most MaxSectionCount.
func EncodeTypedContent(title, body []byte, contentType ContentType, attributes []byte, sections ...Section) *pb.Content {
	textBytes := measureText(title, body, sections)
	text := make([]byte, 0, binary.MaxVarintLen32+(len(title)+textBytes)/2+32)
	if text = append(appendHeader(text, title, contentType, len(sections) > 0), title...); len(sections) > 0 {
		text = appendSections(text, sections)
	}
	return &pb.Content{
		Text:       appendFrames(text, body),
		TextBytes:  uint32(textBytes),
		TextDigest: DigestText(title, body, contentType, sections...),
		Attributes: attributes,
	}
}

func measureText(title, body []byte, sections []Section) int {
	textBytes := len(title) + len(body)
	for _, section := range sections {
		textBytes += len(section.Text)
	}
	return textBytes
}

// appendFrames compresses body, which has no frames if it is empty.
func appendFrames(text, body []byte) []byte {
	switch {
	case len(body) == 0:
	case len(body) <= maxRawBodyBytes:
		text = appendRawFrame(text, body)
	default:
		encoder := encoders.Get().(*zstd.Encoder)
		defer encoders.Put(encoder)
		frameCount := (len(body) + maxFrameBytes - 1) / maxFrameBytes
		for part := range slices.Chunk(body, (len(body)+frameCount-1)/frameCount) {
			text = encoder.EncodeAll(part, text)
		}
	}
	return text
}

func appendHeader(output, title []byte, contentType ContentType, hasSections bool) []byte {
	header := uint64(contentType)<<contentTypeShift | uint64(len(title))
	if hasSections {
		header |= sectionsFlag
	}
	return binary.AppendUvarint(output, header)
}

// GetContentType returns that of an encoded text which DecodeTitle accepts.
func GetContentType(text []byte) ContentType {
	header, _ := binary.Uvarint(text)
	return ContentType(header &^ sectionsFlag >> contentTypeShift)
}

// DigestText returns pb.Content.TextDigest.
func DigestText(title, body []byte, contentType ContentType, sections ...Section) []byte {
	digest := sha256.New()
	digest.Write(appendHeader(make([]byte, 0, binary.MaxVarintLen32), title, contentType, len(sections) > 0))
	digest.Write(title)
	for index, section := range sections {
		prefix := appendSized([]byte{byte(len(sections) - index)}, []byte(section.Name))
		digest.Write(binary.AppendUvarint(prefix, uint64(len(section.Text))))
		digest.Write(section.Text)
	}
	digest.Write(body)
	return digest.Sum(nil)[:digestBytes]
}

// appendRawFrame appends a single-segment zstd frame with one uncompressed block (RFC 8878, 3.1.1).
// The length of body must fit in one byte.
func appendRawFrame(output, body []byte) []byte {
	const magic, singleSegment, lastRawBlock = 0xFD2FB528, 1 << 5, 1
	blockHeader := len(body)<<3 | lastRawBlock
	output = append(binary.LittleEndian.AppendUint32(output, magic), singleSegment, byte(len(body)), byte(blockHeader), byte(blockHeader>>8), 0)
	return append(output, body...)
}

// DecodeTitle returns the title of an encoded text, as a subslice, and the compressed body. Neither has any section.
func DecodeTitle(text []byte) (title, compressedBody []byte, err error) {
	title, _, compressedBody, err = splitText(text)
	return title, compressedBody, err
}

func splitText(text []byte) (title, sections, compressedBody []byte, _ error) {
	header, start := binary.Uvarint(text)
	length := header % (1 << contentTypeShift)
	if start <= 0 || header&^sectionsFlag>>contentTypeShift > uint64(HTML) || length > uint64(len(text)-start) {
		return nil, nil, nil, errMalformedText
	}
	title, compressedBody = text[start:start+int(length)], text[start+int(length):]
	if header&sectionsFlag != 0 {
		var isValid bool
		if sections, compressedBody, isValid = cutSized(compressedBody); !isValid {
			return nil, nil, nil, errMalformedSections
		}
	}
	return title, sections, compressedBody, nil
}

// DecodeText returns the title of an encoded text, as a subslice, and its body, appended to
// bodyBuffer.
func DecodeText(text, bodyBuffer []byte) (title, body []byte, err error) {
	title, compressedBody, err := DecodeTitle(text)
	if err != nil || len(compressedBody) == 0 {
		return title, bodyBuffer, err
	}
	if body, _, err = DecodeExcerpt(compressedBody, 0, math.MaxInt, bodyBuffer); err != nil {
		return nil, nil, err
	}
	return title, body, nil
}

// DecodeExcerpt decompresses only the frames of compressedBody that overlap the body's bytes from
// start to end. It appends them to buffer, and returns the offset in the body at which they begin.
func DecodeExcerpt(compressedBody []byte, start, end int, buffer []byte) (excerpt []byte, excerptStart int, err error) {
	first, limit := 0, 0 // the frames, in compressedBody
	offset := 0
	for limit < len(compressedBody) && offset < end {
		if offset <= start {
			first, excerptStart = limit, offset
		}
		var header zstd.Header
		if err := header.Decode(compressedBody[limit:]); err != nil {
			return nil, 0, fmt.Errorf("frame header at offset %d of stored body: %w", limit, err)
		}
		if !header.HasFCS || !header.FirstBlock.Last || header.HasCheckSum {
			limit = len(compressedBody) // The frame's end is not known without decoding it.
			break
		}
		limit = min(limit+header.HeaderSize+blockHeaderBytes+header.FirstBlock.CompressedSize, len(compressedBody))
		offset += int(header.FrameContentSize)
	}
	// The decoder would grow buffer by one frame at a time, and copy it each time.
	buffer = slices.Grow(buffer, min(max(offset-excerptStart, 0), MaxTextBytes))
	if excerpt, err = decompressFrames(compressedBody[first:limit], buffer); err != nil {
		return nil, 0, fmt.Errorf("decompress stored body: %w", err)
	}
	return excerpt, excerptStart, nil
}

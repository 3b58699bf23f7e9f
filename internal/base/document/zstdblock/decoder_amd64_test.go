package zstdblock

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// generateContent mixes skewed literals with matches, some of which overlap or repeat an offset.
func generateContent(random *rand.Rand) []byte {
	size, alphabetSize := 1+random.IntN(MaxContentBytes>>random.IntN(6)), 2+random.IntN(255)
	maxLiteralCount, maxMatchLength := 2<<random.IntN(9), 8<<random.IntN(6)
	var content []byte
	for offsets := [3]int{1, 1, 1}; len(content) < size; {
		for range random.IntN(maxLiteralCount) + max(1-len(content), 0) {
			content = append(content, byte(255-random.IntN(1+random.IntN(1+random.IntN(alphabetSize)))))
		}
		offset := &offsets[random.IntN(len(offsets))]
		if random.IntN(3) > 0 {
			*offset = 1 + random.IntN(1+(len(content)-1)>>random.IntN(8))
		}
		for range random.IntN(maxMatchLength) {
			content = append(content, content[len(content)-*offset])
		}
	}
	return content[:size]
}

// visitFrames passes frames of one compressed block, from every level of the encoder, to visit. block is a part of frame.
func visitFrames(t *testing.T, random *rand.Rand, count int, visit func(content, frame, block []byte)) {
	if !isSupported {
		t.Skip("requires AVX2 and BMI2")
	}
	for level := zstd.SpeedFastest; level <= zstd.SpeedBestCompression; level++ {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true), zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		for range count {
			content, header := generateContent(random), zstd.Header{}
			frame := encoder.EncodeAll(content, nil)
			require.NoError(t, header.Decode(frame))
			if header.FirstBlock.Compressed && header.FirstBlock.Last {
				visit(content, frame, frame[len(frame)-header.FirstBlock.CompressedSize:])
			}
		}
	}
}

// decodeGuarded fails if Decode writes outside the content and its padding.
func decodeGuarded(t *testing.T, block []byte, size int) (content []byte, isDecoded bool) {
	guard := bytes.Repeat([]byte{0xa5}, 128)
	buffer := slices.Concat(guard, make([]byte, size+PaddingBytes), guard)
	content = buffer[len(guard):][: size : size+PaddingBytes]
	isDecoded = Decode(block, content)
	require.True(t, bytes.HasPrefix(buffer, guard) && bytes.HasSuffix(buffer, guard), "block=%x", block)
	return content, isDecoded
}

func TestDecodeRestoresNearlyAllBlocks(t *testing.T) {
	var blockCount, declinedCount int
	visitFrames(t, rand.New(rand.NewPCG(1, 1)), 500, func(expected, _, block []byte) {
		blockCount++
		if content, isDecoded := decodeGuarded(t, block, len(expected)); !isDecoded {
			declinedCount++
		} else if !bytes.Equal(content, expected) {
			t.Fatalf("block=%x: content=%x, expected %x", block, content, expected)
		}
	})
	require.Less(t, declinedCount, blockCount/50)
}

func TestDamagedBlockIsDeclinedOrEqualsLibrary(t *testing.T) {
	library, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	require.NoError(t, err)
	defer library.Close()
	random, decodedCount := rand.New(rand.NewPCG(2, 2)), 0
	visitFrames(t, random, 100, func(original, frame, block []byte) {
		for range 100 {
			// The headers and the tables are at the start.
			index, difference := random.IntN(1+(len(block)-1)>>random.IntN(8)), byte(1+random.IntN(255))>>random.IntN(8)
			block[index] ^= difference
			if content, isDecoded := decodeGuarded(t, block, len(original)); isDecoded {
				decodedCount++
				if expected, err := library.DecodeAll(frame, nil); err != nil || !bytes.Equal(content, expected) {
					t.Fatalf("frame=%x: the library has another result, with error %v", frame, err)
				}
			}
			block[index] ^= difference
		}
		_, isDecoded := decodeGuarded(t, block[:random.IntN(len(block))], len(original))
		require.False(t, isDecoded, "a truncated block")
		_, isDecoded = decodeGuarded(t, block, random.IntN(len(original)))
		require.False(t, isDecoded, "a smaller content size")
	})
	require.NotZero(t, decodedCount)
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{0x10, 'a', 'b', 1, 0x54, 2, 2, 20, 5}, uint16(25))
	f.Fuzz(func(t *testing.T, block []byte, size uint16) { decodeGuarded(t, block, int(size)) })
}

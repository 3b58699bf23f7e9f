package document

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestTextRoundTrips(t *testing.T) {
	for _, testCase := range [][2]string{{"", ""}, {"title", ""}, {"", "body"}, {"é", strings.Repeat("vpn token ", MaxTextBytes/10-1)}} {
		content := EncodeContent([]byte(testCase[0]), []byte(testCase[1]), nil)
		title, body, err := DecodeText(content.Text, nil)
		if err != nil || string(title) != testCase[0] || string(body) != testCase[1] || int(content.TextBytes) != len(title)+len(body) {
			t.Errorf("title %q with %d body bytes decoded to %q with %d, error %v", testCase[0], len(testCase[1]), title, len(body), err)
		}
	}
}

func TestDigestSeparatesTitleFromBody(t *testing.T) {
	if bytes.Equal(EncodeContent([]byte("ab"), []byte("c"), nil).TextDigest, EncodeContent([]byte("a"), []byte("bc"), nil).TextDigest) {
		t.Error("moving a byte from the title to the body kept the digest")
	}
}

func TestDecodeTextRejectsMalformedInput(t *testing.T) {
	for _, text := range [][]byte{nil, {5, 'a'}, {0, 1, 2, 3, 4, 5}} {
		if _, _, err := DecodeText(text, nil); err == nil {
			t.Errorf("DecodeText(%v) succeeded", text)
		}
	}
}

func TestExcerptCoversItsRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		// Alphabets of 1 and 256 letters give run-length and raw blocks.
		body, alphabetSize := make([]byte, random.IntN(1<<random.IntN(19))), []int{1, 20, 256}[random.IntN(3)]
		for i := range body {
			body[i] = byte(random.IntN(alphabetSize))
		}
		_, framed, _ := DecodeTitle(EncodeContent(nil, body, nil).Text)
		start := random.IntN(len(body) + 1)
		end := start + 1 + random.IntN(2000)
		for i, compressed := range [][]byte{framed, encoders.Get().(*zstd.Encoder).EncodeAll(body, nil)} {
			excerpt, offset, err := DecodeExcerpt(compressed, start, end, nil)
			if err != nil || offset > start || offset+len(excerpt) < min(end, len(body)) || !bytes.HasPrefix(body[offset:], excerpt) ||
				i == 0 && len(excerpt) > 2*maxFrameBytes {
				t.Fatalf("range %d to %d of %d bytes: excerpt of %d bytes at %d, error %v", start, end, len(body), len(excerpt), offset, err)
			}
		}
	}
}

func TestBodiesAroundTheRawLimitAreRestored(t *testing.T) {
	for size := 1; size <= maxRawBodyBytes+2; size++ {
		expected := bytes.Repeat([]byte("ab"), size)[:size]
		text := EncodeContent([]byte("title"), expected, nil).Text
		_, body, err := DecodeText(text, nil)
		_, frames, _ := DecodeTitle(text)
		excerpt, _, excerptErr := DecodeExcerpt(frames, 0, 1, nil)
		if err != nil || excerptErr != nil || !bytes.Equal(body, expected) || !bytes.Equal(excerpt, expected) {
			t.Fatalf("size=%d: body %q, excerpt %q, errors %v and %v", size, body, excerpt, err, excerptErr)
		}
	}
}

func TestDecodingDoesNotAllocateForEachFrame(t *testing.T) {
	const frameCount = 128
	text := EncodeContent(nil, make([]byte, frameCount*maxFrameBytes), nil).Text
	if count := testing.AllocsPerRun(5, func() { _, _, _ = DecodeText(text, nil) }); count > frameCount/2 {
		t.Errorf("%d frames take %g allocations, so the copied bytes are quadratic", frameCount, count)
	}
}

func TestBodyWithARawFrameBetweenCompressedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var expected []byte
	// The alphabet of 256 letters gives a raw block between two compressed ones.
	for _, alphabetSize := range []int{20, 256, 20} {
		for range maxFrameBytes {
			expected = append(expected, byte(255-random.IntN(alphabetSize)))
		}
	}
	text := EncodeContent(nil, expected, nil).Text
	if _, body, err := DecodeText(text, []byte("prefix")); err != nil || string(body) != "prefix"+string(expected) {
		t.Errorf("%d bytes with error %v, expected the prefix and %d", len(body), err, len(expected))
	}
	for _, length := range []int{len(text) - 1, 1000} {
		if _, _, err := DecodeText(text[:length], nil); err == nil {
			t.Errorf("a text that is cut to length=%d was decoded", length)
		}
	}
}

package document

import (
	"bytes"
	"strings"
	"testing"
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

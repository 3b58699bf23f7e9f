package cursor

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func FuzzDecodeCursor(f *testing.F) {
	codec := NewCodec([]byte("key"), make([]byte, 32))
	original := Position{Origin{9, true, 5}, 7, &pb.Statistics{DocumentCount: 3, ChunkFrequencies: []uint64{1, 2}}, &pb.SearchAfter{Score: 0.1, Id: "d"}, 5, 2}
	valid, err := codec.EncodeCursor("org", "query", original)
	require.NoError(f, err)
	f.Add("org", "query", valid)
	f.Add("or", "gquery", valid)
	f.Add("org", "query", valid[:len(valid)-1])
	f.Add("org", "query", valid[:5]+"_"+valid[6:])
	f.Fuzz(func(t *testing.T, org, query, text string) {
		decoded, err := codec.DecodeCursor(org, query, text)
		// The base64 decoder skips line breaks.
		isValid := slices.Equal([]string{org, query, strings.NewReplacer("\r", "", "\n", "").Replace(text)}, []string{"org", "query", valid})
		if isValid != (err == nil) {
			t.Fatalf("DecodeCursor(%q, %q, %q): error = %v", org, query, text, err)
		}
		if isValid && (decoded.Origin != original.Origin || decoded.GenerationID != 7 || !decoded.Statistics.EqualVT(original.Statistics) || !decoded.After.EqualVT(original.After)) {
			t.Fatalf("cursor = %+v, expected %+v", decoded, original)
		}
	})
}

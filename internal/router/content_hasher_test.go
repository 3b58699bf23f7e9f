package router

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/document"
)

func hashInParts(text []byte, partBytes int, memory *semaphore.Weighted) *contentHasher {
	filter := contentFilter{isLineDelimited: true, hasher: &contentHasher{memory: memory}}
	for part := range slices.Chunk(bytes.Clone(text), partBytes) {
		filter.removeContent(part)
	}
	filter.hasher.endLine()
	return filter.hasher
}

// A difference would make a grant hide a document whose edit was only repeated.
func FuzzHashOfARefusedEditIsThatOfItsStoredContent(f *testing.F) {
	const names = `{"org":"o","id":"d","version":1,`
	for _, fields := range []string{
		`"op":"put"`, `"body":"b\u00e9\n\ud83d\ude00","op":"put","title":"t","attributes":{"b":[1.0,"x"],"a":null}`, `"op":"put","title":null,"attributes":null`,
		`"op":"put","title":"\ud83d","body":"\ude00\ud83dx\ud83d\u0041","attributes":{"a":"\ud83d"}`, `"op":"set_attributes","attributes":{}`, `"op":"put","attributes":{}`,
	} {
		f.Add([]byte(names + fields + "}"))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		edit, err := parseLine(line)
		if err != nil || !document.IsEdit(edit) || bytes.Contains(line, newline) {
			t.Skip()
		}
		hasher := hashInParts(slices.Concat(byteOrderMark, line, []byte("\r\n\n"), line), 3, semaphore.NewWeighted(maxPartialLineBytes))
		expected := document.HashContent(edit.Content.TextDigest, edit.Content.Attributes)
		require.Equal(t, []uint64{expected, expected}, []uint64{hasher.getHash(1), hasher.getHash(3)})
	})
}

func TestLineWithoutMemoryIsUnreadAndAffectsNoOther(t *testing.T) {
	const capacity = 4 * filteredBodyBytes
	memory, line := semaphore.NewWeighted(capacity), formatACLPutLine("d", 1, 2*filteredBodyBytes)
	hasher := hashInParts([]byte(formatACLPutLine("d", 1, capacity)+strings.Repeat(line, 2)), 1000, memory)
	expected := document.HashEditJSON([]byte(line))
	require.Equal(t, []uint64{document.UnreadContentHash, expected, expected}, []uint64{hasher.getHash(1), hasher.getHash(2), hasher.getHash(3)})
	require.True(t, memory.TryAcquire(capacity))
}

package history

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestDamagedFilesAreRejected(t *testing.T) {
	path := writeHistory(t, listRecords(initialPut, newProbe(newCall(3, 4), 1)))
	compressed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	plain, err := zstd.DecodeTo(nil, compressed)
	if err != nil {
		t.Fatal(err)
	}
	replaceText := func(old, replacement string) []byte {
		return zstd.EncodeTo(nil, bytes.Replace(plain, []byte(old), []byte(replacement), 1))
	}
	wrongChecksum := slices.Clone(compressed)
	wrongChecksum[len(wrongChecksum)-1] ^= 1
	for _, c := range []struct {
		name, expected string
		content        []byte
	}{
		{"empty file", "read header", nil},
		{"truncated stream", "unexpected EOF", compressed[:len(compressed)-10]},
		{"wrong checksum", "CRC", wrongChecksum},
		{"no end record", "end record is missing", replaceText(endLine, "")},
		{"later version", "version 3, expected", replaceText(`"version":2`, `"version":3`)},
		{"unknown record", "no known type", replaceText(`{"search"`, `{"other"`)},
		{"unknown organization", "organization 7", replaceText(`"org":0`, `"org":7`)},
		{"unknown document", "document 99", replaceText(`"op":"put"`, `"op":"put","document":99`)},
	} {
		t.Run(c.name, func(t *testing.T) {
			if err := os.WriteFile(path, c.content, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := CheckFile(path); err == nil || !strings.Contains(err.Error(), c.expected) {
				t.Errorf("error is %v, expected one with %q", err, c.expected)
			}
		})
	}
}

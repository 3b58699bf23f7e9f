package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

var updateGolden = flag.Bool("update", false, "rewrite testdata/version3.segments")

func requireCorruption(t *testing.T, err error, expectedSegment *Segment, expectedDetail string) {
	t.Helper()
	corruption, isCorruption := errors.AsType[*CorruptionError](err)
	if !isCorruption || corruption.Segment != expectedSegment || !strings.Contains(corruption.Detail, expectedDetail) {
		t.Fatalf("error=%v, expected a *CorruptionError with Segment=%p and %q", err, expectedSegment, expectedDetail)
	}
}

func buildSmallSegment(t testing.TB) *Segment {
	return buildSegment(NewBuilder(mustParseScheme(t, "window")), generateDocuments(1, 6, 40))
}

// TestGoldenFile fails if the encoding changes without a new version.
func TestGoldenFile(t *testing.T) {
	const path = "testdata/version3.segments"
	scheme := mustParseScheme(t, "window")
	orgs, batches := []string{"first", "", "第三"}, [][]Document{generateDocuments(1, 5, 60), nil,
		slices.Repeat(generateDocuments(2, 1, 9), 130)}
	var entries []Entry
	for i, org := range orgs {
		entries = append(entries, Entry{org, buildSegment(NewBuilder(scheme), batches[i])})
	}
	content := encodeFile(t, entries...)
	if *updateGolden {
		require.NoError(t, os.WriteFile(path, content, 0o644))
	}
	file, opened, err := OpenFile(path)
	require.NoError(t, err)
	if file.GetPath() != path || file.GetSize() != len(content) || !bytes.Equal(encodeFile(t, opened...), content) {
		t.Fatalf("path=%q, size=%d, expected the %d bytes that are written now", file.GetPath(), file.GetSize(), len(content))
	}
	for i, entry := range opened {
		if entry.Org != orgs[i] || entry.Segment.GetFile() != file {
			t.Fatalf("entry %d has org=%q, expected %q in the opened file", i, entry.Org, orgs[i])
		}
		checkSegment(t, entry.Segment, scheme, batches[i])
	}
}

func TestOpenFileRejectsDamage(t *testing.T) {
	original := encodeFile(t, Entry{"org", buildSmallSegment(t)})
	flipByte := func(offset int) func([]byte) []byte {
		return func(content []byte) []byte {
			content[(offset+len(content))%len(content)] ^= 0x10
			return content
		}
	}
	replaceDirectory := func(directory ...byte) func([]byte) []byte {
		return func(content []byte) []byte {
			offset := binary.LittleEndian.Uint64(content[len(content)-fileFooterSize:])
			tail := binary.LittleEndian.AppendUint64(directory, offset)
			return append(content[:offset], binary.LittleEndian.AppendUint64(tail, xxh3.Hash(tail))...)
		}
	}
	for _, test := range []struct {
		name           string
		damage         func([]byte) []byte
		expectedDetail string
	}{
		{"empty", func([]byte) []byte { return nil }, "file is empty"},
		{"zeroed", func(content []byte) []byte { return make([]byte, len(content)) }, "no file header"},
		{"truncated", func(content []byte) []byte { return content[:len(content)/2] }, "directoryOffset"},
		{"file version", flipByte(5), "file version=4097"},
		{"directory", flipByte(-fileFooterSize - 3), "directory checksum"},
		{"long organization", replaceDirectory(100, 'a'), "orgLength=100"},
		{"long segment", replaceDirectory(0, 0xff, 0xff, 0x7f), "exceeds"},
		{"missing entry", replaceDirectory(), "belong to no entry"},
		{"segment magic", flipByte(fileHeaderSize), "no segment header"},
		{"segment version", flipByte(fileHeaderSize + headerVersion), "segment version=19"},
		{"document count", flipByte(fileHeaderSize + headerDocumentCount + 3), "section offsets"},
		{"key hash", flipByte(fileHeaderSize + headerSize), "document table checksum"},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, _, err := OpenFile(writeTemporaryFile(t, test.damage(slices.Clone(original))))
			requireCorruption(t, err, nil, test.expectedDetail)
		})
	}
	if _, _, err := OpenFile(filepath.Join(t.TempDir(), "absent")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error=%v, expected fs.ErrNotExist", err)
	}
}

func TestEveryDamagedByteIsDetectedBeforeUse(t *testing.T) {
	content := encodeFile(t, Entry{"org", buildSmallSegment(t)})
	for offset := range content {
		content[offset] ^= 1 << (offset % 8)
		if entries, err := parseFile(content, &File{data: content}); err == nil {
			s := entries[0].Segment
			requireCorruption(t, s.Read(func() error { return nil }), s, "segment checksum")
			_, _, err = Merge([]MergeInput{{Segment: s}})
			requireCorruption(t, err, s, "segment checksum")
			requireCorruption(t, WriteFile(&bytes.Buffer{}, entries), s, "segment checksum")
		}
		content[offset] ^= 1 << (offset % 8)
	}
}

func TestDamageAfterVerificationDoesNotCrash(t *testing.T) {
	data, errorCount := buildSmallSegment(t).data, 0
	for offset := range data {
		s, err := parseSegment(data, nil, 0)
		require.NoError(t, err)
		s.data[offset] ^= 0xff
		if err := decodeSegment(s); err != nil {
			requireCorruption(t, err, s, "segment checksum")
			errorCount++
		}
		s.data[offset] ^= 0xff
	}
	if errorCount == 0 {
		t.Error("errorCount=0, expected some damage to cause a runtime error")
	}
}

func TestTruncationOfMappedFileDoesNotCrash(t *testing.T) {
	path := writeTemporaryFile(t, encodeFile(t, Entry{"org", buildSmallSegment(t)}))
	_, entries, err := OpenFile(path)
	require.NoError(t, err)
	s := entries[0].Segment
	require.NoError(t, decodeSegment(s))
	require.NoError(t, os.Truncate(path, 0))
	requireCorruption(t, s.Read(func() error {
		findTerm(s, []byte("term"))
		return nil
	}), s, "invalid memory address")
}

func TestFileLivesAsLongAsItsSegments(t *testing.T) {
	path := writeTemporaryFile(t, encodeFile(t, Entry{"org", buildSmallSegment(t)}))
	file, entries, err := OpenFile(path)
	require.NoError(t, err)
	reference := weak.Make(file)
	require.NoError(t, os.Remove(path))
	runtime.GC()
	_, _, err = Merge([]MergeInput{{Segment: entries[0].Segment}})
	require.NoError(t, err)
	// One cycle is too few to empty a sync.Pool, so this fails if a pooled buffer refers to the file.
	runtime.GC()
	if reference.Value() != nil {
		t.Fatal("the file is reachable, expected it to be released with its last segment")
	}
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		// Without /proc, the mapping cannot be observed.
		if mappings, err := os.ReadFile("/proc/self/maps"); err != nil || !bytes.Contains(mappings, []byte(path)) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("path=%q is still mapped", path)
		}
	}
}

// FuzzFile requires that no bytes crash a reader, even if their checksums are valid.
func FuzzFile(f *testing.F) {
	small := buildSmallSegment(f)
	dense := buildSegment(NewBuilder(mustParseScheme(f, "document")), slices.Repeat([]Document{{Body: []byte("a")}}, minRankedCount))
	f.Add(small.data)
	f.Add(dense.data)
	f.Add(encodeFile(f, Entry{"a", small}, Entry{"b", small}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := parseFile(data, nil)
		if len(data) >= headerSize+wordSize {
			data = slices.Clone(data)
			writeChecksums(data, min(max(int(binary.LittleEndian.Uint32(data[headerPostingsOffset:])), headerSize), len(data)))
		}
		if s, err := parseSegment(data, nil, 0); err == nil {
			require.NoError(t, s.Verify())
			entries = append(entries, Entry{Segment: s})
		}
		for _, entry := range entries {
			_ = decodeSegment(entry.Segment)
			if merged, _, err := Merge([]MergeInput{{Segment: entry.Segment}}); err == nil {
				require.NoError(t, merged.Verify())
			}
		}
	})
}

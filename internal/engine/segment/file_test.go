package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"io"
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

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

var updateGolden = flag.Bool("update", false, "rewrite testdata/version4.segments")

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
	const path = "testdata/version4.segments"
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
	file, opened, err := OpenFile(blockcache.New(), path)
	require.NoError(t, err)
	if file.GetPath() != path || file.GetSize() != len(content) || !bytes.Equal(encodeFile(t, opened...), content) {
		t.Fatalf("path=%q, size=%d, expected the %d bytes that are written now", file.GetPath(), file.GetSize(), len(content))
	}
	for i, entry := range opened {
		if entry.Org != orgs[i] || entry.Segment.GetFile() != file {
			t.Fatalf("entry %d has org=%q, expected %q in the opened file", i, entry.Org, orgs[i])
		}
		_, err := file.Preload(nil)
		require.NoError(t, err)
		checkSegment(t, entry.Segment, scheme, batches[i])
	}
}

// rewriteContent returns a function that applies change to the content of a file, and recomputes its checksums.
func rewriteContent(t *testing.T, change func([]byte) []byte) func([]byte) []byte {
	return func(file []byte) []byte {
		content, err := blockcache.VerifyContent(file)
		require.NoError(t, err)
		return addChecksums(t, change(content))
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
		return rewriteContent(t, func(content []byte) []byte {
			offset := binary.LittleEndian.Uint64(content[len(content)-fileFooterSize:])
			return append(content[:offset], binary.LittleEndian.AppendUint64(directory, offset)...)
		})
	}
	for _, test := range []struct {
		name           string
		damage         func([]byte) []byte
		expectedDetail string
	}{
		{"empty", func([]byte) []byte { return nil }, "no footer"},
		{"zeroed", func(content []byte) []byte { return make([]byte, len(content)) }, "does not match fileSize"},
		{"truncated", func(content []byte) []byte { return content[:len(content)/2] }, "does not match fileSize"},
		{"checksums", flipByte(-17), "trailer checksum"},
		{"header", flipByte(5), "block checksum"},
		{"file magic", rewriteContent(t, flipByte(0)), "no file header"},
		{"file version", rewriteContent(t, flipByte(5)), "file version=4098"},
		{"directory offset", rewriteContent(t, flipByte(-1)), "directoryOffset"},
		{"long organization", replaceDirectory(100, 'a'), "orgLength=100"},
		{"long segment", replaceDirectory(0, 0xff, 0xff, 0x7f), "exceeds"},
		{"missing entry", replaceDirectory(), "belong to no entry"},
		{"segment magic", rewriteContent(t, flipByte(fileHeaderSize)), "no segment header"},
		{"segment version", flipByte(fileHeaderSize + headerVersion), "block checksum"},
		{"document count", rewriteContent(t, flipByte(fileHeaderSize+headerDocumentCount+3)), "section offsets"},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, _, err := OpenFile(blockcache.New(), writeTemporaryFile(t, test.damage(slices.Clone(original))))
			requireCorruption(t, err, nil, test.expectedDetail)
		})
	}
	_, _, err := OpenFile(blockcache.New(), writeTemporaryFile(t, rewriteContent(t, flipByte(fileHeaderSize+headerVersion))(original)))
	require.ErrorIs(t, err, ErrNewerVersion)
	if _, _, err := OpenFile(blockcache.New(), filepath.Join(t.TempDir(), "absent")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error=%v, expected fs.ErrNotExist", err)
	}
}

func TestEveryDamagedByteOfAFileInMemoryIsDetected(t *testing.T) {
	content := encodeFile(t, Entry{"org", buildSmallSegment(t)})
	for offset := range content {
		content[offset] ^= 1 << (offset % 8)
		_, err := ParseFile(content)
		requireCorruption(t, err, nil, blockcache.ErrDamaged.Error())
		content[offset] ^= 1 << (offset % 8)
	}
}

func TestEveryReaderAttributesDamageToItsSegment(t *testing.T) {
	large := buildSegment(NewBuilder(mustParseScheme(t, "window")), generateDocuments(1, 900, 80))
	content := encodeFile(t, Entry{"intact", large}, Entry{"damaged", large})
	offset := large.GetSize() * 7 / 4
	flipped := slices.Clone(content)
	flipped[offset] ^= 1
	for _, limitBytes := range []int64{0, 1 << 30} {
		cache := blockcache.New()
		cache.SetLimit(limitBytes)
		_, _, err := LoadFile(cache, writeTemporaryFile(t, flipped), nil)
		requireCorruption(t, err, nil, "block checksum")
		require.Zero(t, cache.GetResidentBytes())
	}
	for name, read := range map[string]func(intact, damaged *Segment) error{
		"decode": func(_, damaged *Segment) error { return decodeSegment(damaged) },
		"verify": func(_, damaged *Segment) error { return damaged.Verify() },
		"copy": func(intact, damaged *Segment) error {
			return WriteFile(io.Discard, []Entry{{"a", intact}, {"b", damaged}})
		},
		"merge": func(intact, damaged *Segment) error {
			_, _, err := Merge([]MergeInput{{Segment: intact}, {Segment: damaged}})
			return err
		},
	} {
		for expectedDetail, damagedContent := range map[string][]byte{"block checksum": flipped, "EOF": content[:offset]} {
			t.Run(name+" "+expectedDetail, func(t *testing.T) {
				path := writeTemporaryFile(t, content)
				_, entries, err := OpenFile(blockcache.New(), path)
				require.NoError(t, errors.Join(err, os.WriteFile(path, damagedContent, 0o600)))
				intact, damaged := entries[0].Segment, entries[1].Segment
				requireCorruption(t, read(intact, damaged), damaged, expectedDetail)
				requireCorruption(t, damaged.Read(func() error { return nil }), damaged, expectedDetail)
				require.NoError(t, decodeSegment(intact))
			})
		}
	}
}

func TestReleaseDuringReadDoesNotCrash(t *testing.T) {
	file, entries, err := OpenFile(blockcache.New(), writeTemporaryFile(t, encodeFile(t, Entry{"org", buildSmallSegment(t)})))
	require.NoError(t, err)
	s := entries[0].Segment
	require.ErrorContains(t, s.Read(func() error {
		id := s.GetID(0)
		require.NoError(t, file.Release())
		return errors.New(string(id))
	}), "invalid memory address")
	requireCorruption(t, decodeSegment(s), s, os.ErrClosed.Error())
}

func TestMemoryOutlastsTheReleaseOfDiskSpace(t *testing.T) {
	cache := blockcache.New()
	file, entries, err := OpenFile(cache, writeTemporaryFile(t, encodeFile(t, Entry{"org", buildSmallSegment(t)})))
	require.NoError(t, err)
	require.NoError(t, decodeSegment(entries[0].Segment))
	reference, residentBytes := weak.Make(file), cache.GetResidentBytes()
	releaseMemory, err := file.ReleaseDiskSpace()
	require.NoError(t, err)
	runtime.GC()
	require.NotNil(t, reference.Value(), "the cleanup of a collected file frees its memory")
	byteCount, err := releaseMemory()
	require.NoError(t, err)
	require.Positive(t, byteCount)
	require.Equal(t, []int64{residentBytes, 0}, []int64{byteCount, cache.GetResidentBytes()})
}

func TestFileLivesAsLongAsItsSegments(t *testing.T) {
	path := writeTemporaryFile(t, encodeFile(t, Entry{"org", buildSmallSegment(t)}))
	cache := blockcache.New()
	file, entries, err := OpenFile(cache, path)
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
	require.Eventually(t, func() bool { return cache.GetResidentBytes() == 0 }, time.Minute, time.Millisecond)
}

// FuzzFile requires that no bytes crash a reader, even if their checksums are valid.
func FuzzFile(f *testing.F) {
	small := buildSmallSegment(f)
	dense := buildSegment(NewBuilder(mustParseScheme(f, "document")), slices.Repeat([]Document{{Body: []byte("a")}}, minRankedCount))
	f.Add(small.data)
	f.Add(dense.data)
	content, err := blockcache.VerifyContent(encodeFile(f, Entry{"a", small}, Entry{"b", small}))
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := parseFile(data, nil)
		if s, err := parseSegment(data, nil, 0); err == nil {
			entries = append(entries, Entry{Segment: s})
		}
		for _, entry := range entries {
			_ = decodeSegment(entry.Segment)
			_, _, _ = Merge([]MergeInput{{Segment: entry.Segment}})
		}
	})
}

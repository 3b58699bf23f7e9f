package textfile

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOldestSyncedFilesAreEvictedOnceAndStayReadable(t *testing.T) {
	const fileBytes, fileCount = 1 << 16, 4
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	set, err := Open(vfs.Default, t.TempDir(), fileBytes)
	check(err)
	defer func() { check(set.Close()) }()
	key, value, buffer := []byte("key"), bytes.Repeat([]byte("x"), fileBytes), NewBuffer()
	defer buffer.Release()
	buffer.AddRecord(key, value)
	size := int64(len(fileHeader) + buffer.GetSize())
	var locations []Location
	for range fileCount {
		appended, finish, err := set.Append(NewRecords, buffer)
		check(err)
		finish()
		locations = append(locations, buffer.GetLocation(appended, 0))
	}
	if evictedBytes := set.LimitCachedBytes(0); evictedBytes != 0 {
		t.Errorf("evicted %d bytes that were not synced", evictedBytes)
	}
	check(set.Sync())
	for _, step := range []struct{ cachedCount, expectedCount int64 }{{fileCount, 0}, {3, 1}, {3, 0}, {1, 2}, {fileCount, 0}} {
		if evictedBytes := set.LimitCachedBytes(step.cachedCount * size); evictedBytes != step.expectedCount*size {
			t.Errorf("a limit of %d files evicted %d bytes, expected %d files of %d", step.cachedCount, evictedBytes, step.expectedCount, size)
		}
	}
	for _, location := range locations {
		if read, err := set.Read(key, location, buffer); err != nil || !bytes.Equal(read, value) {
			t.Errorf("read %d bytes at %v, expected %d; error=%v", len(read), location, len(value), err)
		}
	}
}

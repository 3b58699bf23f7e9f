package blockcache

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var pageSize = os.Getpagesize()

// testFile is an open file of random bytes.
type testFile struct {
	*File
	path     string
	expected []byte
}

func encodeFile(t testing.TB, content []byte, writeSize int) []byte {
	var output bytes.Buffer
	writer := NewWriter(&output)
	for part := range slices.Chunk(content, writeSize) {
		_, err := writer.Write(part)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Finish())
	return output.Bytes()
}

func createFile(t testing.TB, cache *Cache, size int) testFile {
	f := testFile{path: filepath.Join(t.TempDir(), "file"), expected: make([]byte, size)}
	_, err := rand.NewChaCha8([32]byte{1, 2}).Read(f.expected)
	require.NoError(t, errors.Join(err, os.WriteFile(f.path, encodeFile(t, f.expected, 10_000), 0o600)))
	f.File, err = cache.OpenFile(f.path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.ReleaseAddresses()) })
	return f
}

// readRange requires the content from start to end, and compares it with the written bytes.
func (f testFile) readRange(start, end int) (err error) {
	defer f.Pin().Release()
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(*LoadError)
		}
	}()
	f.Require(f.GetContent()[start:end])
	return f.compareRange(start, end)
}

func (f testFile) compareRange(start, end int) error {
	if !bytes.Equal(f.GetContent()[start:end], f.expected[start:end]) {
		return fmt.Errorf("the content from start=%d to end=%d differs from the file", start, end)
	}
	return nil
}

func (f testFile) flipStoredByte(t *testing.T, offset int) {
	writable, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = writable.WriteAt([]byte{^f.expected[offset]}, int64(offset))
	require.NoError(t, errors.Join(err, writable.Close()))
}

func TestContentOfAnySizeIsReadBack(t *testing.T) {
	for _, size := range []int{0, 1, checksumSpan - 1, checksumSpan, checksumSpan + 1, maxReadBytes, hugePageSize + 5} {
		for _, blockSize := range []int{1, pageSize, 64 << 10} {
			f := createFile(t, NewWithBlockSize(blockSize), size)
			var copied bytes.Buffer
			require.NoError(t, errors.Join(f.readRange(size/3, size/2), f.WritePart(&copied, f.GetContent()[size/5:]), f.VerifyPart(f.GetContent())))
			require.True(t, bytes.Equal(f.expected[size/5:], copied.Bytes()))
			isLoaded, err := f.Preload(nil)
			require.NoError(t, errors.Join(err, f.compareRange(0, size)))
			require.True(t, isLoaded && f.IsResident())
		}
	}
}

func TestEncodingIsIndependentOfWriteSizes(t *testing.T) {
	content := bytes.Repeat([]byte("abcdefg"), 3000)
	expected := encodeFile(t, content, len(content))
	for _, writeSize := range []int{1, 1000, checksumSpan, checksumSpan + 1} {
		require.Equal(t, expected, encodeFile(t, content, writeSize))
	}
	actual, err := VerifyContent(expected)
	require.NoError(t, err)
	require.Equal(t, content, actual)
}

func TestRequireReadsEachRunOfAbsentBlocksOnce(t *testing.T) {
	cache := New()
	f := createFile(t, cache, 100*pageSize)
	for range 2 {
		require.NoError(t, errors.Join(f.readRange(5*pageSize, 5*pageSize+1), f.readRange(3*pageSize+1, 8*pageSize)))
		require.EqualValues(t, 3, cache.GetMissCount())
		require.EqualValues(t, 5*pageSize, cache.GetResidentBytes())
	}
	require.NoError(t, f.Close())
	require.Zero(t, cache.GetResidentBytes())
	require.ErrorIs(t, f.readRange(5*pageSize, 6*pageSize), os.ErrClosed)
}

func TestHitCountEstimatesTheAccessesThatReadNothing(t *testing.T) {
	const accessCount = 1000 * hitSampleInterval
	cache := New()
	f := createFile(t, cache, 2*pageSize)
	require.NoError(t, f.readRange(0, 1))
	require.Zero(t, cache.GetHitCount())
	for range accessCount {
		f.Require(f.GetContent()[:1])
	}
	require.InEpsilon(t, accessCount, cache.GetHitCount(), 0.3) // That is over 9 standard deviations.
}

func TestDamageNeverReachesTheContent(t *testing.T) {
	cache := New()
	f := createFile(t, cache, 4*pageSize)
	require.NoError(t, f.readRange(0, 2*pageSize))
	f.flipStoredByte(t, pageSize+1)
	require.NoError(t, f.readRange(0, 2*pageSize))
	require.ErrorIs(t, f.VerifyPart(f.GetContent()), ErrDamaged)
	cache.SetLimit(0)
	cache.SetLimit(1 << 30)
	require.ErrorIs(t, f.readRange(2*pageSize-1, 2*pageSize), ErrDamaged)
	require.ErrorIs(t, f.WritePart(new(bytes.Buffer), f.GetContent()), ErrDamaged)
	_, err := f.Preload(nil)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, f.readRange(2*pageSize, 4*pageSize))
}

func TestEvictionKeepsBlocksInUse(t *testing.T) {
	const limitBytes, hotBytes = 4 << 20, 1 << 20
	cache := New()
	cache.SetLimit(limitBytes)
	f := createFile(t, cache, 4*limitBytes)
	for start := hotBytes; start < len(f.expected); start += pageSize {
		require.NoError(t, errors.Join(f.readRange(0, hotBytes), f.readRange(start, start+pageSize)))
		require.LessOrEqual(t, cache.GetResidentBytes(), int64(limitBytes+pageSize))
	}
	require.EqualValues(t, 1+(len(f.expected)-hotBytes)/pageSize, cache.GetMissCount())
}

func TestCopyIsPacedUnlessItsBlocksAreResident(t *testing.T) {
	cache, pacedBytes := New(), 0
	cache.PaceCopy = func(byteCount int) { pacedBytes += byteCount }
	f := createFile(t, cache, 3*maxReadBytes)
	require.NoError(t, errors.Join(f.readRange(0, maxReadBytes), f.WritePart(new(bytes.Buffer), f.GetContent())))
	require.Equal(t, 2*maxReadBytes, pacedBytes)
}

func TestPreloadEvictsNothing(t *testing.T) {
	cache := New()
	cache.SetLimit(8 << 20)
	serving, built := createFile(t, cache, 4<<20), createFile(t, cache, 4<<20)
	require.NoError(t, serving.readRange(0, 4<<20))
	isLoaded, err := built.Preload(nil)
	require.NoError(t, errors.Join(err, built.VerifyPart(built.GetContent()), built.WritePart(new(bytes.Buffer), built.GetContent())))
	require.False(t, isLoaded)
	require.NoError(t, serving.readRange(0, 4<<20))
	require.EqualValues(t, 1, cache.GetMissCount())
	require.EqualValues(t, 4<<20, cache.GetResidentBytes())
}

func TestLongReadDelaysEvictionOnlyInItsFile(t *testing.T) {
	const size = maxExcessBytes + 1<<20
	cache := New()
	pinned, other := createFile(t, cache, size), createFile(t, cache, 1<<20)
	pin := pinned.Pin()
	require.NoError(t, errors.Join(pinned.readRange(0, size), other.readRange(0, 1<<20)))
	for range 3 {
		cache.SetLimit(0)
	}
	require.EqualValues(t, size, cache.GetResidentBytes())
	require.NoError(t, pinned.compareRange(0, size))
	require.ErrorIs(t, other.CheckCapacity(), ErrFull)
	pin.Release()
	require.NoError(t, other.CheckCapacity())
}

func TestRequiredBytesSurviveConcurrentEviction(t *testing.T) {
	for _, blockSize := range []int{512, pageSize} {
		cache, size := NewWithBlockSize(blockSize), 200*blockSize
		files := []testFile{createFile(t, cache, size), createFile(t, cache, size)}
		var readers sync.WaitGroup
		for seed := range uint64(6) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 1))
				for range 2000 {
					f, start := files[random.IntN(len(files))], random.IntN(size)
					end := min(start+random.IntN(3*blockSize), size)
					pin := f.Pin()
					f.Require(f.GetContent()[start:end])
					cache.SetLimit(int64(random.IntN(4) * random.IntN(size)))
					runtime.Gosched()
					err := f.compareRange(start, end)
					if pin.Release(); err == nil && random.IntN(50) == 0 {
						_, err = f.Preload(nil)
					}
					if !assert.NoError(t, err) {
						return
					}
				}
			})
		}
		readers.Wait()
		require.Greater(t, cache.GetMissCount(), int64(2*size/blockSize), "expected evictions")
		cache.SetLimit(0)
		require.Zero(t, cache.GetResidentBytes())
	}
}

func BenchmarkPreload(b *testing.B) {
	for _, size := range []int{1 << 20, 15 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path := createFile(b, New(), size).path
			b.SetBytes(int64(size))
			for b.Loop() {
				f, err := New().OpenFile(path)
				require.NoError(b, err)
				_, err = f.Preload(nil)
				require.NoError(b, errors.Join(err, f.ReleaseAddresses()))
			}
		})
	}
}

// BenchmarkMiss reads from the page cache, and evicts a block for nearly every load.
func BenchmarkMiss(b *testing.B) {
	cache := New()
	f := createFile(b, cache, 256<<20)
	cache.SetLimit(16 << 20)
	for b.Loop() {
		pin := f.Pin()
		f.Require(f.GetContent()[rand.IntN(len(f.expected)):][:1])
		pin.Release()
	}
}

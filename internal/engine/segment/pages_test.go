package segment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openVerifiedSegment returns a mapped segment that has been read, and its file, opened for writing.
func openVerifiedSegment(t *testing.T) (*Segment, *os.File) {
	path := writeTemporaryFile(t, encodeFile(t, Entry{"org",
		buildSegment(NewBuilder(mustParseScheme(t, "window")), generateDocuments(1, 900, 80))}))
	_, entries, err := OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, decodeSegment(entries[0].Segment))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return entries[0].Segment, file
}

// getLastPositionOffset returns the file offset of the low bits of some term's last position.
func getLastPositionOffset(s *Segment) int {
	postings := s.getTermBytes([]byte("te"))
	return s.getFileOffset(postings) + len(postings) - 2
}

func TestWriteDuringReadIsDetected(t *testing.T) {
	s, file := openVerifiedSegment(t)
	offset := getLastPositionOffset(s)
	requireCorruption(t, s.Read(func() error {
		_, err := file.WriteAt([]byte{s.file.data[offset] ^ 1}, int64(offset))
		return err
	}), s, "checksum")
}

// A store through another mapping causes neither a page fault in this one nor a file event.
func corruptThroughMapping(t *testing.T, s *Segment, file *os.File) {
	writable, err := unix.Mmap(int(file.Fd()), 0, s.file.GetSize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	writable[getLastPositionOffset(s)] ^= 1
	require.NoError(t, unix.Munmap(writable))
}

func TestDamageOfResidentPageIsDetected(t *testing.T) {
	s, file := openVerifiedSegment(t)
	corruptThroughMapping(t, s, file)
	requireCorruption(t, decodeSegment(s), s, "checksum")
}

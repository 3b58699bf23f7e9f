package segment

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"
)

var getInotifyDescriptor = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC) })

// watchWrites makes countWrites count the writes to the file at path, until it is deleted.
func watchWrites(path string) error {
	descriptor, err := getInotifyDescriptor()
	if err == nil {
		_, err = unix.InotifyAddWatch(descriptor, path, unix.IN_MODIFY)
	}
	return err
}

var writes struct {
	mutex  sync.Mutex
	count  uint64
	events [256 * unix.SizeofInotifyEvent]byte
}

// countWrites returns a number that rises with every completed write to a watched file.
func countWrites() uint64 {
	descriptor, err := getInotifyDescriptor()
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	for size := 0; err == nil; size, err = unix.Read(descriptor, writes.events[:]) {
		// The events of a file have no name, so they have one size.
		for offset := 0; offset < size; offset += unix.SizeofInotifyEvent {
			const maskOffset = 4
			if binary.NativeEndian.Uint32(writes.events[offset+maskOffset:])&(unix.IN_MODIFY|unix.IN_Q_OVERFLOW) != 0 {
				writes.count++
			}
		}
	}
	return writes.count
}

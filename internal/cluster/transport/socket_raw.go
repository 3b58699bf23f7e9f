//go:build linux && !race

package transport

import (
	"syscall"
	"unsafe"
)

// readDescriptor reads from a nonblocking descriptor, which needs no help from the scheduler.
// syscall.Read would wake the runtime's monitor thread, which then polls every 20 µs.
func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, data)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(call, descriptor uintptr, data []byte) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno == 0 {
			return int(count), nil
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

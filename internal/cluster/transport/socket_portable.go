//go:build !linux || race

package transport

import "syscall"

// readDescriptor uses package syscall, from which the race detector learns that a read follows its write.
func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Read(int(descriptor), data)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

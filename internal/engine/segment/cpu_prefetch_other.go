//go:build !amd64

package segment

import "runtime"

// prefetchAddresses loads each of addresses in one short loop, since Go has no prefetch instruction.
func prefetchAddresses(addresses []*byte) {
	var loadedBits byte
	for _, address := range addresses {
		loadedBits |= *address
	}
	runtime.KeepAlive(loadedBits)
}

// prefetchIndexed and prefetchPart leave the loads to their callers.
func prefetchIndexed(*byte, []uint32, uint, uint) {}
func prefetchPart(*byte, uint, uint)              {}

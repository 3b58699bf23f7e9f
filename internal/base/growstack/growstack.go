// Package growstack enlarges the stack of a new goroutine. Growing it later, under many frames and
// one doubling at a time, costs more than a short request's own work (journal/fan-out.md).
package growstack

// frameBytes makes the runtime choose 16 KiB, the largest stack that it keeps in a cache for each core.
const frameBytes = 10 << 10

// GrowStack should be the first call of a goroutine that does one short task, such as an RPC.
//
//go:noinline
func GrowStack() {
	var frame [frameBytes]byte
	keepFrame(&frame)
}

//go:noinline
func keepFrame(*[frameBytes]byte) {}

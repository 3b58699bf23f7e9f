package main

import (
	"runtime"

	"github.com/genswitch/genswitch/internal/load/pressure"
)

const hugeHeapBytes = 8 << 30

// The heap gets huge pages, as that of a node does.
func init() {
	pressure.AdviseHugeHeap(hugeHeapBytes)
	runtime.GC()
}

//go:build !linux

package cli

import "context"

func reserveHugeHeap(int64) {}

func keepHeapInHugePages(context.Context) {}

func collapseExecutablePages() {}

//go:build !linux

package cli

import "context"

func keepHeapInHugePages(context.Context) {}

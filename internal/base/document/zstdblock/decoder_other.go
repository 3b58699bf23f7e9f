//go:build !amd64

package zstdblock

// Decode declines every block.
func Decode(_, _ []byte) bool { return false }

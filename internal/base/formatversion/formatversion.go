// Package formatversion judges the version field of a file header that no checksum covers.
package formatversion

import "math/bits"

// IsLater reports whether version belongs to a later format than current, and is not a damaged copy of it.
// No format is given a version that differs from an earlier one in a single bit.
func IsLater(version, current uint32) bool {
	return version > current && version <= 0xff && bits.OnesCount32(version^current) > 1
}

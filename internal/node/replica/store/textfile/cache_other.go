//go:build !linux

package textfile

// IsCached cannot tell on this system.
func (s *Set) IsCached(Location) bool { return true }

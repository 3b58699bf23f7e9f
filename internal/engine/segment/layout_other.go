//go:build !amd64

package segment

func (l *Layout) compareFrequencies([]uint32) bool { return false }

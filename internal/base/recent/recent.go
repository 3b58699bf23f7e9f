// Package recent keeps the last elements of a sequence in a slice that immutable views can share.
package recent

// MinCount is the number of last elements that Append always keeps.
const MinCount = 64

// Append never modifies the elements of list. The result has at most 2*MinCount.
func Append[T any](list []T, element T) []T {
	if len(list) == 2*MinCount {
		list = append(make([]T, 0, 2*MinCount), list[MinCount:]...)
	}
	return append(list, element)
}

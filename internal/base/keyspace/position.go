package keyspace

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Timestamp is a hybrid logical clock value: Unix nanoseconds, raised as needed so that it
// increases strictly within a partition.
type Timestamp uint64

// Position orders all changes of the cluster. The zero value is before every change.
type Position struct {
	Timestamp Timestamp
	Partition PartitionID
}

const positionBytes = 12

// Compare returns -1, 0 or 1 as p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Timestamp, other.Timestamp), cmp.Compare(p.Partition, other.Partition))
}

// String returns 24 hexadecimal digits, which sort bytewise in position order.
func (p Position) String() string {
	var encoded [positionBytes]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(p.Timestamp))
	binary.BigEndian.PutUint32(encoded[8:], uint32(p.Partition))
	return hex.EncodeToString(encoded[:])
}

// ParsePosition is the inverse of Position.String.
func ParsePosition(text string) (Position, error) {
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) != positionBytes {
		return Position{}, fmt.Errorf("position %.64q is not %d hexadecimal digits", text, 2*positionBytes)
	}
	return Position{Timestamp(binary.BigEndian.Uint64(encoded)), PartitionID(binary.BigEndian.Uint32(encoded[8:]))}, nil
}

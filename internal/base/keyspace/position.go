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

// FeedPosition is a position as readers of the feed see it. A change that is delivered while an earlier one can
// still be committed has a provisional one, which sorts directly after Complete.
type FeedPosition struct {
	// Complete is the position up to which all changes have been delivered. A reader continues after it.
	Complete Position
	// Change is the position of the change itself, which is at least Complete.
	Change Position
}

// String returns Complete, followed by Change if that differs. The results sort bytewise.
func (p FeedPosition) String() string {
	if p.Change == p.Complete {
		return p.Complete.String()
	}
	return p.Complete.String() + p.Change.String()
}

// ParseFeedPosition is the inverse of FeedPosition.String.
func ParseFeedPosition(text string) (FeedPosition, error) {
	if len(text) == 4*positionBytes {
		complete, completeErr := ParsePosition(text[:2*positionBytes])
		if change, err := ParsePosition(text[2*positionBytes:]); completeErr == nil && err == nil && change.Compare(complete) > 0 {
			return FeedPosition{complete, change}, nil
		}
	}
	position, err := ParsePosition(text)
	return FeedPosition{position, position}, err
}

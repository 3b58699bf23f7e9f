// Package version defines cluster versions. A cluster version fixes the formats that processes write and send, so
// that two releases can run side by side while both support it.
package version

import (
	"errors"
	"fmt"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// ErrUnsupported means that a cluster or a partition has a version outside the binary's range.
var ErrUnsupported = errors.New("unsupported cluster version")

// Version is a cluster version. Versions are consecutive, from 1.
type Version uint32

// GetVersion returns the version of a cluster map's or a partition's configuration, which may be nil.
// A configuration below Min counts as Min, since the handshake admits only peers that support it.
func GetVersion(configuration *pb.Configuration) Version {
	return max(Version(configuration.GetClusterVersion()), Min)
}

// IsVersion1 reports whether configuration precedes the finalization to Min. Only the replay of a log, whose records other
// replicas have applied with an earlier release, may depend on that.
func IsVersion1(configuration *pb.Configuration) bool {
	return Version(configuration.GetClusterVersion()) < Min
}

// Range is an inclusive range of versions. It is empty if Min exceeds Max.
type Range struct{ Min, Max Version }

// DecodeRange is the inverse of Range.Encode.
func DecodeRange(encoded *pb.VersionRange) Range {
	return Range{Version(encoded.GetMin()), Version(encoded.GetMax())}
}

// Encode returns r as a message.
func (r Range) Encode() *pb.VersionRange {
	return &pb.VersionRange{Min: uint32(r.Min), Max: uint32(r.Max)}
}

// Contains reports whether v is in r.
func (r Range) Contains(v Version) bool { return r.Min <= v && v <= r.Max }

// Overlaps reports whether a version is in both ranges.
func (r Range) Overlaps(other Range) bool { return max(r.Min, other.Min) <= min(r.Max, other.Max) }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}

// CheckVersion returns ErrUnsupported, with the operator's next step, unless r contains v.
func (r Range) CheckVersion(v Version) error {
	switch {
	case v > r.Max:
		return fmt.Errorf("%w: the data has version %d, and this binary supports %s: run the later release, since a finalized upgrade cannot be undone",
			ErrUnsupported, v, r)
	case v < r.Min:
		return fmt.Errorf("%w: the data has version %d, and this binary supports %s: run `genswitch upgrade finalize` with the previous release first",
			ErrUnsupported, v, r)
	}
	return nil
}

// Definition lists the formats of one version.
type Definition struct {
	// RecordFormat is the pb.Record.FormatVersion that leaders propose.
	RecordFormat uint32
}

// Support describes the versions at which a binary can run.
type Support struct {
	Min Version
	// History defines each version from 1 to the latest.
	History []Definition
}

// GetRange returns the supported versions.
func (s *Support) GetRange() Range { return Range{s.Min, Version(len(s.History))} }

// GetDefinition panics if v exceeds the range.
func (s *Support) GetDefinition(v Version) Definition { return s.History[v-1] }

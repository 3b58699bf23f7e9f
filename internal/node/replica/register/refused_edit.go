package register

import (
	"math"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// getRefusedVersions returns what a grant must await after a conflict or a fence has refused operation, whose content is incoming.
func (s *State) getRefusedVersions(operation *pb.Operation, incoming *Value) (refused Bounds) {
	switch operation.Kind {
	case pb.OperationKind_OPERATION_KIND_PUT:
		refused.AwaitedVersion = s.getReplacingVersion(s.Content.Value, incoming)
	case pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES:
		refused.AwaitedAttributesVersion = s.getReplacingVersion(s.getVisibleAttributes(), incoming)
	case pb.OperationKind_OPERATION_KIND_AWAIT_TEXT:
		refused = Bounds{AwaitedVersion: operation.Version, AwaitedAttributesVersion: operation.AwaitedAttributesVersion}
	default:
	}
	return refused
}

// getReplacingVersion returns the lowest version with which edit can replace stored. It returns 0 if edit is not newer
// than stored, or repeats a mistake that a repair has discarded.
func (s *State) getReplacingVersion(stored Value, edit *Value) int64 {
	switch outcome := stored.compareWrite(edit); {
	case outcome == duplicate || outcome == superseded || s.Content.hasDiscarded(edit):
		return 0
	case outcome == versionConflict && edit.Version < math.MaxInt64:
		return edit.Version + 1
	default:
		return edit.Version
	}
}

package register

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxInvalidLineCount bounds State.InvalidLineHashes. The repetition of a forgotten line counts as a reuse of its version.
const maxInvalidLineCount = 8

// recordInvalidLine reports whether the stored value is the correction of an invalid line: it has the line's version, and
// was written after the line first arrived. Any other invalid line with that version may be a further change.
func (s *State) recordInvalidLine(lineHash uint64, version, storedVersion int64) (isCorrected bool) {
	lineHash += uint64(version) // An import can take the version from a flag.
	isKnown := slices.Contains(s.InvalidLineHashes, lineHash)
	if !isKnown && version > storedVersion {
		s.InvalidLineHashes = append([]uint64{lineHash}, s.InvalidLineHashes[:min(len(s.InvalidLineHashes), maxInvalidLineCount-1)]...)
	}
	return isKnown && version == storedVersion
}

// omitCorrectedEdits returns operation without those of its refused edits for which recordInvalidLine is true.
func (s *State) omitCorrectedEdits(operation *pb.Operation) *pb.Operation {
	if !slices.ContainsFunc(operation.RefusedEdits, func(edit *pb.RefusedEdit) bool { return edit.LineHash != 0 }) {
		return operation
	}
	operation = operation.CloneVT()
	operation.RefusedEdits = slices.DeleteFunc(operation.RefusedEdits, func(edit *pb.RefusedEdit) bool {
		storedVersion := s.Content.Version
		if edit.IsAttributeUpdate {
			storedVersion = s.getVisibleVersion()
		}
		return edit.LineHash != 0 && s.recordInvalidLine(edit.LineHash, edit.Version, storedVersion)
	})
	return operation
}

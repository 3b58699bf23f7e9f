package transfer

import "github.com/genswitch/genswitch/client"

const (
	maxSampleRefusals = 5
	// maxSupersededDocumentCount limits the documents whose superseded ACLs a later record can remove from SupersededACLCount.
	maxSupersededDocumentCount = 250_000
)

// aclOutcome is that of a record with an ACL.
type aclOutcome struct {
	documentHash uint64
	isSuperseded bool
}

// ImportSummary counts the records of a prefix of the input, those before a resumption included.
type ImportSummary struct {
	// RecordCount is the sum of the next five counts.
	RecordCount     int64 `json:"record_count"`
	AppliedCount    int64 `json:"applied_count"`
	DuplicateCount  int64 `json:"duplicate_count"`
	SupersededCount int64 `json:"superseded_count"`
	RefusedCount    int64 `json:"refused_count"`
	// WithheldCount counts the valid records that must follow a refused one. They have at most revoked access.
	WithheldCount int64 `json:"withheld_count"`
	// SupersededACLCount counts the records whose ACL lost to one of a higher version, whatever became of their content.
	// It omits those that precede a record whose ACL the document has, as when a resumed import repeats both.
	SupersededACLCount int64 `json:"superseded_acl_count"`
	// NoACLCount counts the documents without an ACL. Each keeps the one that it had, if any.
	NoACLCount int64 `json:"no_acl_count"`
	// NoReadersCount counts the plain documents whose empty allow list took effect.
	NoReadersCount int64 `json:"no_readers_count"`
	// UnreadableSectionCount counts the other documents whose ACL took effect, and allows nobody one of their sections.
	UnreadableSectionCount int64 `json:"unreadable_section_count,omitzero"`
	// ResumedCount is the number of records that were skipped because of the checkpoint.
	ResumedCount int64 `json:"resumed_count"`
	// HitPathCounts counts the written hits of OpenSearch that have a value at each path.
	HitPathCounts map[string]int64 `json:"hit_path_counts,omitempty"`
	// MayHaveWritten is false only if the cluster has certainly applied no record, within the prefix or after it.
	MayHaveWritten bool `json:"-"`
	// FirstRefusals are the first refused lines, without their text.
	FirstRefusals []Refusal `json:"first_refusals,omitempty"`

	// Only a batch's summary has aclOutcomes, and only the import's has supersededCounts, by documentHash.
	aclOutcomes      []aclOutcome
	supersededCounts map[uint64]int64
}

func (s *ImportSummary) countRefusal(refusal Refusal) {
	s.RecordCount++
	if s.RefusedCount++; len(s.FirstRefusals) < maxSampleRefusals {
		refusal.Text = ""
		s.FirstRefusals = append(s.FirstRefusals, refusal)
	}
}

func (s *ImportSummary) countWrittenRecord(written *record) {
	s.RecordCount++
	for _, path := range written.hitPaths {
		s.countHitPath(path, 1)
	}
	outcome := &written.outcome
	switch {
	case outcome.Result == client.ResultSuperseded:
		s.SupersededCount++
	case outcome.Result == client.ResultApplied || outcome.ACLResult == client.ResultApplied:
		s.AppliedCount++
	default:
		s.DuplicateCount++
	}
	aclResult := outcome.ACLResult
	if written.op == client.OpSetACL {
		aclResult = outcome.Result
	}
	if aclResult != "" && !outcome.SupersededByLaterLine {
		s.aclOutcomes = append(s.aclOutcomes, aclOutcome{written.documentHash, aclResult == client.ResultSuperseded})
	}
	switch {
	case outcome.SupersededByLaterLine, aclResult == client.ResultSuperseded:
	case written.op == client.OpPut && !written.hasACL:
		s.NoACLCount++
	case written.hasNoReaders:
		s.NoReadersCount++
	case written.hasUnreadableSection:
		s.UnreadableSectionCount++
	}
}

// addWrittenCounts adds what countWrittenRecords has counted in other.
func (s *ImportSummary) addWrittenCounts(other ImportSummary) {
	s.RecordCount += other.RecordCount
	s.AppliedCount += other.AppliedCount
	s.DuplicateCount += other.DuplicateCount
	s.SupersededCount += other.SupersededCount
	s.WithheldCount += other.WithheldCount
	for _, outcome := range other.aclOutcomes {
		s.countACLOutcome(outcome)
	}
	s.NoACLCount += other.NoACLCount
	s.NoReadersCount += other.NoReadersCount
	s.UnreadableSectionCount += other.UnreadableSectionCount
	for path, count := range other.HitPathCounts {
		s.countHitPath(path, count)
	}
}

func (s *ImportSummary) countACLOutcome(outcome aclOutcome) {
	if !outcome.isSuperseded {
		s.SupersededACLCount -= s.supersededCounts[outcome.documentHash]
		delete(s.supersededCounts, outcome.documentHash)
		return
	}
	if s.supersededCounts == nil {
		s.supersededCounts = map[uint64]int64{}
	}
	if s.SupersededACLCount++; len(s.supersededCounts) < maxSupersededDocumentCount {
		s.supersededCounts[outcome.documentHash]++
	}
}

package restore

import (
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// These bound the work of a record without lines. They decide its outcome, so a change needs a new record format version.
const (
	maxStepLineCount     = 256
	maxStepLineBytes     = 512 << 10
	maxStepErasureCount  = 64
	maxStepDeletionCount = 1024
)

// Partition is one restore in one partition.
type Partition struct {
	restore *pb.Restore
	// progress belongs to the pb.StoredPartition, and is changed in place.
	progress *pb.RestoreProgress
	scope    store.RestoreScope
	// workRevision is what progress records once the phase has no work left.
	workRevision uint64
}

// FindPartition returns nil unless stored has closed the scope of the restore with id.
func FindPartition(stored *pb.StoredPartition, configuration *pb.Configuration, id string) *Partition {
	restore, progress := findRestore(configuration, id), FindProgress(stored, id)
	if restore == nil || progress == nil {
		return nil
	}
	return &Partition{restore, progress, GetScope(keyspace.DecodeRange(stored.Range), progress.Org), getWorkRevision(configuration)}
}

// CheckLines returns the refusal of a record with lines, or nil. p may be nil.
func (p *Partition) CheckLines(record *pb.RestoreRecord, lines []*pb.Operation) error {
	// The configuration with RECEIVING may still be in transit.
	if p == nil || record.UploadNumber != p.restore.UploadNumber || record.UploadNumber != p.progress.UploadNumber ||
		p.restore.Phase != pb.RestorePhase_RESTORE_PHASE_RECEIVING && p.restore.Phase != pb.RestorePhase_RESTORE_PHASE_PREPARING {
		return apierror.New(apierror.RestoreConflict, "restore %q is not receiving upload %d: another request may have replaced or ended it", record.RestoreId, record.UploadNumber)
	}
	if int(record.Stream) >= len(p.progress.Streams) {
		return apierror.New(apierror.InvalidRequest, "stream is %d, expected less than stream_count %d", record.Stream, len(p.progress.Streams))
	}
	if len(record.LineIndexes) != len(lines) {
		return apierror.New(apierror.InvalidRequest, "the record has %d line indexes, expected %d", len(record.LineIndexes), len(lines))
	}
	for _, line := range lines {
		if p.scope.Org != "" && line.Org != p.scope.Org {
			return apierror.New(apierror.InvalidRequest, "a line has org %q, expected %q", line.Org, p.scope.Org)
		}
	}
	return nil
}

// ReceiveLines takes the lines of a record that has passed CheckLines, and returns those to apply now. It drops the lines
// that it has had before, so a late retry undoes no later line, and is not counted.
func (p *Partition) ReceiveLines(batch *store.Batch, record *pb.RestoreRecord, lines []*pb.Operation) (operations []*pb.Operation, err error) {
	stream := p.progress.Streams[record.Stream]
	stream.CompleteIndex = max(stream.CompleteIndex, record.CompleteIndex)
	for i, line := range lines {
		index := record.LineIndexes[i]
		if index < stream.NextIndex {
			continue
		}
		stream.NextIndex = index + 1
		isErasure := line.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG
		// Every partition of an organization receives its erasure.
		if !isErasure || p.scope.Keys.Contains(keyspace.GetHomeKey(line.Org)) {
			p.progress.ReceivedLineCount++
		}
		switch {
		case isErasure:
			// It is irreversible, so even that of the first backup waits for the commit.
			p.progress.StagedErasures = append(p.progress.StagedErasures, strings.Clone(line.Org))
		case p.restore.BackupCount == 0:
			operations = append(operations, line)
		default:
			if err := store.StageLine(batch, record.Stream, index, line); err != nil {
				return nil, err
			}
		}
	}
	return operations, nil
}

// Step is the outcome of a record without lines.
type Step struct {
	// Operations must be applied in the same batch.
	Operations  []*pb.Operation
	HasMoreWork bool
}

// RunStep does a bounded part of the work of the restore's phase, if any is left. It may advance clock.
func (p *Partition) RunStep(batch *store.Batch, clock *keyspace.Timestamp) (Step, error) {
	step, err := p.runPhaseStep(batch, clock)
	if !step.HasMoreWork {
		p.progress.WorkRevision = p.workRevision
	}
	return step, err
}

func (p *Partition) runPhaseStep(batch *store.Batch, clock *keyspace.Timestamp) (Step, error) {
	switch phase := p.restore.Phase; {
	case phase == pb.RestorePhase_RESTORE_PHASE_APPLYING, p.restore.KeepsStagedErasures && len(p.progress.StagedErasures) > 0:
		return p.takeStagedLines(batch)
	case phase == pb.RestorePhase_RESTORE_PHASE_ACTIVATING:
		return p.discardUpload(batch, clock, false)
	case phase == pb.RestorePhase_RESTORE_PHASE_CANCELING:
		return p.discardUpload(batch, clock, true)
	case phase == pb.RestorePhase_RESTORE_PHASE_PREPARING && p.progress.UploadNumber != p.restore.UploadNumber:
		// The lines of a first backup are in the registers already.
		return p.discardUpload(batch, clock, p.restore.BackupCount == 0)
	default:
		return Step{}, nil
	}
}

// PeekStep returns the lines that the next step would install.
func (p *Partition) PeekStep(reader store.Reader) ([]*pb.Operation, error) {
	if p == nil || p.restore.Phase != pb.RestorePhase_RESTORE_PHASE_APPLYING {
		return nil, nil
	}
	staged, err := p.scope.ReadStagedLines(reader, maxStepLineCount, maxStepLineBytes)
	return staged.Lines, err
}

func (p *Partition) takeStagedLines(batch *store.Batch) (Step, error) {
	p.progress.IsStaging = false
	if count := min(len(p.progress.StagedErasures), maxStepErasureCount); count > 0 {
		step := Step{HasMoreWork: true}
		for _, org := range p.progress.StagedErasures[:count] {
			if keys := keyspace.GetOrgRange(org); keys.Overlaps(p.scope.Keys) {
				step.Operations = append(step.Operations,
					&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: org, Version: 1, Range: keys.Intersect(p.scope.Keys).Encode()})
			}
		}
		p.progress.StagedErasures = slices.Delete(p.progress.StagedErasures, 0, count)
		return step, nil
	}
	staged, err := p.scope.TakeStagedLines(batch, maxStepLineCount, maxStepLineBytes)
	if !staged.HasMore {
		p.progress.AppliedLineCount += p.progress.ReceivedLineCount
		p.progress.ReceivedLineCount, p.progress.Streams = 0, nil
	}
	return Step{staged.Lines, staged.HasMore}, err
}

// discardUpload ends by preparing for the restore's current upload, if it has one.
func (p *Partition) discardUpload(batch *store.Batch, clock *keyspace.Timestamp, deletesRegisters bool) (_ Step, err error) {
	progress := p.progress
	if deletesRegisters {
		progress.DeletionCursor, err = p.scope.DeleteRegisters(batch, progress.DeletionCursor, maxStepDeletionCount, clock)
		if err != nil || progress.DeletionCursor != nil {
			return Step{HasMoreWork: true}, err
		}
		progress.AppliedLineCount = 0
	}
	progress.UploadNumber, progress.ReceivedLineCount, progress.StagedErasures, progress.Streams = p.restore.UploadNumber, 0, nil, nil
	progress.IsStaging = p.workRevision != 0 && p.restore.Upload != nil && !deletesRegisters
	for range p.restore.Upload.GetStreamCount() {
		progress.Streams = append(progress.Streams, &pb.RestoreStream{})
	}
	return Step{}, p.scope.DiscardStagedLines(batch)
}

// Package workmeter lets long computations share a core, and end when they are canceled.
package workmeter

import "context"

// Meter passes checkpoints in proportion to the work done.
type Meter struct {
	// Checkpoint, if set, is called between units of work, which seldom take a millisecond. It may block, to
	// share a core among searches. Its error ends all further work.
	Checkpoint func() error

	Context         context.Context
	CheckpointError error
	Work            int // since the last checkpoint, in positions
	passedWork      int // before it
}

// Work is counted in decoded positions.
const workPerCheckpoint, workPerTerm = 1 << 16, 32

func (m *Meter) GetTotalWork() int { return m.passedWork + m.Work }

// PassCheckpoint returns an error if the search must end.
func (m *Meter) PassCheckpoint() error {
	m.Work, m.passedWork = 0, m.GetTotalWork()
	if m.CheckpointError == nil {
		m.CheckpointError = m.Context.Err()
	}
	if m.CheckpointError == nil && m.Checkpoint != nil {
		m.CheckpointError = m.Checkpoint()
	}
	return m.CheckpointError
}

// AddWork counts the reading of a term's positionCount positions, and passes a checkpoint if one is due.
func (m *Meter) AddWork(positionCount int) error {
	if m.Work += workPerTerm + positionCount; m.Work < workPerCheckpoint {
		return m.CheckpointError
	}
	return m.PassCheckpoint()
}

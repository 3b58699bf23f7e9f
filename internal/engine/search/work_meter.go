package search

import "context"

// workMeter passes checkpoints in proportion to the work done.
type workMeter struct {
	// Checkpoint, if set, is called between units of work, which seldom take a millisecond. It may block, to
	// share a core among searches. Its error ends all further work.
	Checkpoint func() error

	ctx             context.Context
	checkpointError error
	work            int // since the last checkpoint, in positions
	passedWork      int // before it
}

// Work is counted in decoded positions.
const workPerCheckpoint, workPerTerm = 1 << 16, 32

func (m *workMeter) getTotalWork() int { return m.passedWork + m.work }

// passCheckpoint returns an error if the search must end.
func (m *workMeter) passCheckpoint() error {
	m.work, m.passedWork = 0, m.getTotalWork()
	if m.checkpointError == nil {
		m.checkpointError = m.ctx.Err()
	}
	if m.checkpointError == nil && m.Checkpoint != nil {
		m.checkpointError = m.Checkpoint()
	}
	return m.checkpointError
}

// addWork counts the reading of a term's positionCount positions, and passes a checkpoint if one is due.
func (m *workMeter) addWork(positionCount int) error {
	if m.work += workPerTerm + positionCount; m.work < workPerCheckpoint {
		return m.checkpointError
	}
	return m.passCheckpoint()
}

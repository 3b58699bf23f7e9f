// Package timing derives all timeouts of the change log from the tick interval, the heartbeat interval and the election timeout.
package timing

import "time"

// Timing is immutable. Its timeouts count ticks instead of reading a clock, so those of a process that is short of CPU
// are longer, and it starts no needless elections.
type Timing struct {
	TickInterval   time.Duration
	HeartbeatTicks int64
	// ElectionTicks is the shortest election timeout. Raft draws one of up to twice this length.
	ElectionTicks int64

	// RetryTicks separates repetitions of a request that may have been lost.
	RetryTicks int64
	// AdmissionTicks is how long a proposal waits for capacity before it is refused.
	AdmissionTicks int64
	// MaxHeartbeatTicks separates the heartbeats to a peer that is quiescent or has not answered the last one. If their number
	// grew with the latency, they would sustain an overload.
	MaxHeartbeatTicks int64
	// SuspicionTicks of a leader's silence wake the group's voters, and the other groups that its node leads.
	SuspicionTicks int64
	// IdleTicks without a write or a wake-up let a leader quiesce its group. It is short, so that a
	// record in every partition costs one round of heartbeats each, not several.
	IdleTicks int64

	// LeaderlessTicks without a leader make read barriers fail at once.
	LeaderlessTicks int64
	// RoundTimeoutTicks bounds how long callers wait for one round of a read barrier, and so the number of rounds.
	RoundTimeoutTicks int64
	// InactiveTicks without a message mean that a peer is down, not just slow.
	InactiveTicks int64
	// AbsenceTicks without a message mean that a peer is not just rebooting.
	AbsenceTicks int64
	// StalledTicks without new data mean that a learner or a disk makes no progress.
	StalledTicks int64
	// SnapshotStallTicks without progress end a transfer, on either side. It exceeds StalledTicks.
	SnapshotStallTicks int64

	// A leader gives up its group once an entry has waited OverdueTicks for its commit or its apply.
	OverdueTicks int64
	// A replica is late for OverdueTicks after its own write or apply has taken LateTicks. This is also the limit of a leader's
	// barriers: a rollback needs a dozen round trips, and the renewal of a router's lease can wait for two barriers.
	LateTicks int64
	// A leader that has resigned is late for MinPenaltyTicks, which doubles with each repetition.
	MinPenaltyTicks, MaxPenaltyTicks int64
	// A preferred leader gets its group back after it has been healthy for MinTransferDelayTicks. The delay
	// doubles with each return, and is reset after twice the maximum without one.
	MinTransferDelayTicks, MaxTransferDelayTicks int64

	// The remaining fields concern the latency that clients see, and do not scale with TickInterval.

	// HedgeInterval is the least time after which a request to the fastest quorum goes to all voters, and the precision of that timeout.
	HedgeInterval time.Duration
	// SlowDelay is the mean delay of ticks and syncs from which a node may count as slow. MaxDelaySample bounds one
	// sample, so that one pause is not enough.
	SlowDelay, MaxDelaySample time.Duration
	// A node yields its groups once it has been slow for MinSlowDuration. Transfers in a shorter
	// burst of work, such as a record in every partition, would only lengthen it.
	MinSlowDuration time.Duration
	// A leader whose indexing lags by more than LateIndexingLag is about to refuse edits.
	LateIndexingLag time.Duration
}

// NewDefault returns the Timing with heartbeats every 0.1 s, and election timeouts of 0.8 to 1.6 s.
func NewDefault() *Timing { return New(50*time.Millisecond, 2, 16) }

// New derives a Timing from its first three fields.
func New(tickInterval time.Duration, heartbeatTicks, electionTicks int64) *Timing {
	inactiveTicks := 12 * electionTicks
	return &Timing{
		TickInterval: tickInterval, HeartbeatTicks: heartbeatTicks, ElectionTicks: electionTicks,

		RetryTicks: 2 * heartbeatTicks, AdmissionTicks: 2*heartbeatTicks + 1,
		MaxHeartbeatTicks: 3 * heartbeatTicks, SuspicionTicks: 6 * heartbeatTicks, IdleTicks: 1,

		LeaderlessTicks: 3 * electionTicks, RoundTimeoutTicks: 6 * electionTicks,
		InactiveTicks: inactiveTicks, AbsenceTicks: 32 * inactiveTicks, StalledTicks: 3 * inactiveTicks, SnapshotStallTicks: 75 * electionTicks,

		OverdueTicks: 3 * electionTicks, LateTicks: electionTicks,
		MinPenaltyTicks: inactiveTicks, MaxPenaltyTicks: 16 * inactiveTicks,
		MinTransferDelayTicks: electionTicks, MaxTransferDelayTicks: 64 * electionTicks,

		HedgeInterval: 3 * time.Millisecond,
		SlowDelay:     8 * time.Millisecond, MaxDelaySample: 200 * time.Millisecond, MinSlowDuration: time.Second, LateIndexingLag: 3 * time.Second,
	}
}

// ConvertToDuration returns the least time that tickCount ticks take.
func (t *Timing) ConvertToDuration(tickCount int64) time.Duration {
	return time.Duration(tickCount) * t.TickInterval
}

package leadership

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog/timing"
)

var defaults = timing.NewDefault()

// testLeader is member 1 of the voters 1, 2 and 3. Its clock follows its ticks.
type testLeader struct {
	policy *Policy
	status Status
}

func newTestLeader() *testLeader {
	leader := &testLeader{status: Status{
		Progress:   Progress{IsLeader: true, AppliedIndex: 9, CommitIndex: 9, LastIndex: 9},
		Membership: &pb.RaftMembership{Voters: []uint64{1, 2, 3}},
		Followers:  []Follower{{ID: 2, HealthyTicks: 100, MatchIndex: 8}, {ID: 3, HealthyTicks: 100, MatchIndex: 9}},
	}}
	leader.policy = NewPolicy(defaults, func() time.Time { return time.Unix(1e9, 0).Add(defaults.ConvertToDuration(leader.status.Tick)) })
	return leader
}

// runTicks returns the first action of PlanYield within tickCount ticks.
func (l *testLeader) runTicks(tickCount int64) (action Action) {
	for ; tickCount > 0 && action == (Action{}); tickCount-- {
		l.status.Tick++
		l.policy.RecordProgress(l.status.Progress)
		action = l.policy.PlanYield(l.status)
	}
	return action
}

func TestLeaderYieldsOnlyToVoterThatWouldServeBetter(t *testing.T) {
	type change = func(*Status)
	slow := func(s *Status) { s.Health.Delay = 50 * time.Millisecond }
	persistent := func(s *Status) { s.IsDelayPersistent = true }
	stuckCommit := func(s *Status) { s.LastIndex++ }
	stuckApply := func(s *Status) { s.AppliedIndex-- }
	stalledDisk := func(s *Status) { s.WriteTicks = defaults.LeaderlessTicks + 1 }
	unreachableVoter := func(s *Status) { s.Health.UnreachableCount = 1 }
	sendingSnapshot := func(s *Status) { s.IsSendingSnapshot = true }
	setFollowerHealth := func(health Health) change {
		return func(s *Status) { s.Followers[0].Health, s.Followers[1].Health = health, health }
	}
	late, resignation := Health{Delay: defaults.MaxDelaySample}, Action{Successor: 3, IsResignation: true}
	for name, test := range map[string]struct {
		changes  []change
		expected Action
	}{
		"healthy":                        {},
		"briefly slow":                   {changes: []change{slow}},
		"persistently slow":              {[]change{slow, persistent}, Action{Successor: 2}},
		"all are slow":                   {changes: []change{slow, persistent, setFollowerHealth(Health{Delay: 20 * time.Millisecond})}},
		"a leaving voter":                {[]change{slow, persistent, func(s *Status) { s.Followers[0].IsLeaving = true }}, Action{Successor: 3}},
		"a voter that just caught up":    {[]change{slow, persistent, func(s *Status) { s.Followers[0].HealthyTicks = 1 }}, Action{Successor: 3}},
		"no space for bulk writes":       {changes: []change{func(s *Status) { s.Health.Space = diskspace.LevelEdits }}},
		"no space for edits":             {[]change{func(s *Status) { s.Health.Space = diskspace.LevelUrgent }}, Action{Successor: 2}},
		"late indexing":                  {[]change{func(s *Status) { s.Health.IndexingLag = 4 * time.Second }}, Action{Successor: 2}},
		"slow during a snapshot":         {changes: []change{slow, persistent, sendingSnapshot}},
		"indexing during a snapshot":     {changes: []change{func(s *Status) { s.Health.IndexingLag = 4 * time.Second }, sendingSnapshot}},
		"no space during a snapshot":     {[]change{func(s *Status) { s.Health.Space = diskspace.LevelUrgent }, sendingSnapshot}, Action{Successor: 2}},
		"overdue during a snapshot":      {[]change{stuckCommit, sendingSnapshot}, resignation},
		"a dead voter":                   {changes: []change{unreachableVoter}},
		"a voter that others hear":       {[]change{unreachableVoter, func(s *Status) { s.Followers[1].Health.HearsCandidate = true }}, Action{Successor: 3}},
		"a stalled disk":                 {[]change{stalledDisk}, Action{Successor: 2}},
		"all disks are slow":             {changes: []change{stalledDisk, setFollowerHealth(late)}},
		"a stalled disk and penalties":   {[]change{stalledDisk, setFollowerHealth(Health{Delay: defaults.MaxDelaySample, HasOnlyPenalty: true})}, Action{Successor: 2}},
		"a stopped disk among slow ones": {[]change{func(s *Status) { s.WriteTicks = defaults.StalledTicks + 1 }, setFollowerHealth(late)}, Action{Successor: 2, IsResignation: true}},
		"a much less slow follower":      {[]change{stalledDisk, setFollowerHealth(late), func(s *Status) { s.Followers[0].AcknowledgementTicks, s.Followers[1].AcknowledgementTicks = 30, 6 }}, resignation},
		"a fast but unreachable voter":   {changes: []change{slow, persistent, unreachableVoter, setFollowerHealth(Health{UnreachableCount: 2})}},
		"a fast but unreachable leader":  {[]change{unreachableVoter, func(s *Status) { s.Health.HasOneWayVoter = true }, setFollowerHealth(Health{Delay: 30 * time.Millisecond})}, Action{Successor: 2}},
		"a one-way voter":                {[]change{unreachableVoter, func(s *Status) { s.Health.HasOneWayVoter = true }}, Action{Successor: 2}},
		"a stuck apply":                  {[]change{stuckApply}, Action{Successor: 2}},
		"all applies are stuck":          {changes: []change{stuckApply, setFollowerHealth(late)}},
		"an overdue commit":              {[]change{stuckCommit}, resignation},
		"an overdue barrier":             {[]change{func(s *Status) { s.BarrierTicks = defaults.LateTicks + 1 }}, resignation},
		"equally slow links":             {changes: []change{stuckCommit, setFollowerHealth(Health{RoundTrip: 1500 * time.Millisecond})}},
		"stuck despite slow links":       {[]change{stuckCommit, setFollowerHealth(Health{RoundTrip: time.Second})}, resignation},
		"overdue with late followers":    {changes: []change{stuckCommit, setFollowerHealth(late)}},
		"overdue with a silent voter":    {changes: []change{stuckCommit, func(s *Status) { s.Followers[0].SilentTicks = 2 * defaults.ElectionTicks }}},
	} {
		leader := newTestLeader()
		for _, applyChange := range test.changes {
			applyChange(&leader.status)
		}
		require.Equal(t, test.expected, leader.runTicks(2*defaults.OverdueTicks), name)
	}
}

func TestResignationDelaysCampaignAndCountsAsLate(t *testing.T) {
	leader := newTestLeader()
	leader.status.BarrierTicks = defaults.LateTicks + 1
	require.True(t, leader.runTicks(1).IsResignation)
	require.False(t, leader.policy.AllowsCampaign(leader.status.Tick+defaults.OverdueTicks))
	require.Equal(t, Health{Delay: defaults.MaxDelaySample, HasOnlyPenalty: true}, leader.policy.CompleteHealth(Health{}, leader.status.Tick, true))
	leader.status.Tick += defaults.MinPenaltyTicks
	require.True(t, leader.policy.AllowsCampaign(leader.status.Tick))
	require.Zero(t, leader.policy.CompleteHealth(Health{}, leader.status.Tick, true))
}

func TestDelayOfReturnToPreferredLeaderDoubles(t *testing.T) {
	leader, minDelay := newTestLeader(), defaults.MinTransferDelayTicks
	for i, step := range []struct {
		healthyTicks int64
		health       Health
		isReturned   bool
	}{
		{minDelay - 1, Health{}, false}, {minDelay, Health{UnreachableCount: 1}, false}, {minDelay, Health{RoundTrip: 450 * time.Millisecond}, false}, {minDelay, Health{}, true},
		{2*minDelay - 1, Health{}, false}, {2 * minDelay, Health{}, true},
	} {
		leader.status.Tick += 4 * minDelay
		leader.status.Followers[1].HealthyTicks, leader.status.Followers[1].Health = step.healthyTicks, step.health
		require.Equal(t, step.isReturned, leader.policy.PlanReturn(leader.status, []uint64{3, 1, 2}, true) == Action{Successor: 3}, "step %d", i)
	}
}

func TestOnlyPlacedLeaderFinishesSnapshotBeforeReturn(t *testing.T) {
	leader := newTestLeader()
	leader.status.IsSendingSnapshot, leader.status.Followers[0].HealthyTicks = true, defaults.MaxTransferDelayTicks
	require.Zero(t, leader.policy.PlanReturn(leader.status, []uint64{2, 1, 3}, true))
	require.Equal(t, Action{Successor: 2}, leader.policy.PlanReturn(leader.status, []uint64{2, 3, 4}, false))
}

func TestOnlyHandoverRepeatsTransferAtOnce(t *testing.T) {
	leader, candidates := newTestLeader(), []uint64{1, 3, 2}
	leader.status.Tick = 1
	require.Equal(t, Action{Successor: 3}, leader.policy.PlanTransfer(leader.status, candidates))
	require.Zero(t, leader.policy.PlanTransfer(leader.status, candidates))
	require.Equal(t, Action{Successor: 3}, PlanHandover(leader.status, candidates))
}

func TestSuccessorsOfStoppedLeaderCampaignInTurn(t *testing.T) {
	for rank, expected := range [][]int64{{101, 102, 103}, {105, 106, 107}} {
		policy := newTestLeader().policy
		policy.ScheduleFailover(100, rank)
		var dueTicks []int64
		for tick := range int64(200) {
			if policy.IsCampaignDue(tick, false) {
				dueTicks = append(dueTicks, tick)
			}
		}
		require.Equal(t, expected, dueTicks)
	}
}

func TestOnlyRepeatedVoteRequestsShowCutOffVoter(t *testing.T) {
	policy := newTestLeader().policy
	for _, step := range []struct {
		tick     int64
		expected bool
	}{{20, false}, {21, false}, {200, false}, {200 + defaults.ElectionTicks, true}, {400, false}} {
		policy.RecordVoteRequest(step.tick)
		require.Equal(t, step.expected, policy.CompleteHealth(Health{}, step.tick, true).HearsCandidate, "tick %d", step.tick)
	}
}

func TestOnlyPersistentDelayMakesLeaderYield(t *testing.T) {
	meter, maxDelay := DelayMeter{Timing: defaults}, defaults.MaxDelaySample
	for i, step := range []struct {
		delay      time.Duration
		tickCount  int
		isYielding bool
	}{
		{maxDelay, 4, false}, {0, 40, false}, {maxDelay, 4, false}, {maxDelay, 4, true}, {0, 40, false},
		// A process that is throttled in periods of 100 ms yields within 2 s.
		{50 * time.Millisecond, 20, true},
	} {
		for range step.tickCount {
			meter.RecordSample(step.delay)
		}
		leader := newTestLeader()
		leader.status.Health.Delay, leader.status.IsDelayPersistent = meter.GetMean(), meter.IsPersistent()
		require.Equal(t, step.isYielding, leader.runTicks(1).Successor != 0, "step %d, with a mean delay of %s", i, meter.GetMean())
	}
}

// newStallingMachine returns the delays of consecutive ticks on a machine that runs for runShare of the time, between stalls of 20 to 100 ms.
func newStallingMachine(random *rand.Rand, runShare float64) (drawDelay func() time.Duration) {
	var now, stallStart, stallEnd time.Duration
	return func() time.Duration {
		for now += defaults.TickInterval; stallEnd <= now; {
			stall := time.Duration(20+random.IntN(81)) * time.Millisecond
			stallStart = stallEnd + time.Duration(float64(stall)*runShare/(1-runShare))
			stallEnd = stallStart + stall
		}
		delay := time.Millisecond
		if now >= stallStart {
			delay += stallEnd - now
		}
		now += delay
		return delay
	}
}

func TestLeadershipLeavesStallingMachineOnceUnlessAllStall(t *testing.T) {
	const slow, fast = 1.0 / 3, 0.999
	for name, test := range map[string]struct {
		runShares             [2]float64
		expectedTransferCount int
	}{
		"the preferred leader stalls": {[2]float64{slow, fast}, 1},
		"it loses half of its time":   {[2]float64{0.5, fast}, 1},
		"all stall":                   {[2]float64{slow, slow}, 0},
		"none stalls":                 {[2]float64{fast, fast}, 0},
	} {
		for seed := range uint64(20) {
			random, leader := rand.New(rand.NewPCG(seed, 0)), newTestLeader()
			meters := [2]DelayMeter{{Timing: defaults}, {Timing: defaults}}
			machines := [2]func() time.Duration{newStallingMachine(random, test.runShares[0]), newStallingMachine(random, test.runShares[1])}
			transferCount, leaderIndex := 0, 0
			for tick := range 2400 {
				for i, drawDelay := range machines {
					meters[i].RecordSample(drawDelay())
				}
				leader.status.Health.Delay, leader.status.IsDelayPersistent = meters[leaderIndex].GetMean(), meters[leaderIndex].IsPersistent()
				leader.status.Followers = []Follower{{ID: 2, HealthyTicks: 1000, Health: Health{Delay: meters[1-leaderIndex].GetMean()}}}
				if leader.runTicks(1).Successor != 0 || leaderIndex == 1 && leader.policy.PlanReturn(leader.status, []uint64{2}, true).Successor != 0 {
					transferCount, leaderIndex = transferCount+1, 1-leaderIndex
					require.Less(t, tick, 60, "%s, seed %d, transfer %d", name, seed, transferCount)
				}
			}
			require.Equal(t, test.expectedTransferCount, transferCount, "%s, seed %d", name, seed)
		}
	}
}

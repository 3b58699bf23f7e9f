package changelog

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/node/changelog/backlog"
)

// proposal is an entry that this replica appended as the leader.
type proposal struct {
	id entryID
	// urgentBytes is what the proposal holds of the reserve for ClassUrgent.
	urgentBytes int64
	// isApplied and result are set before the round waits for the entry to be confirmed.
	isApplied bool
	result    any
	readRound
}

func newProposal() *proposal {
	return &proposal{readRound: readRound{done: make(chan struct{}), includesAwaited: true}}
}

// proposalQueue admits the proposals of a replica, and holds them until their outcomes are known.
type proposalQueue struct {
	group *Group
	// admissionLocks holds a channel of capacity 1 for each Class. It is immutable.
	admissionLocks [ClassUrgent + 1]chan struct{}
	backlog        backlog.Share
	// pending is ordered by entry ID.
	pending     []*proposal
	urgentBytes int64
}

// Propose appends data to the log and returns the result of applying it, once ConfirmState has passed. After
// apierror.NotLeader or apierror.Overloaded, data is certainly never applied. After
// apierror.Unavailable, it may be.
func (g *Group) Propose(ctx context.Context, data []byte, class Class) (any, error) {
	return g.proposals.runProposal(ctx, class, func() (*proposal, error) { return g.proposals.appendProposal(data, class) })
}

// ProposeUnlessRecovered is Propose for data that was checked while GetRecoveryNumber returned recoveryNumber. A later
// recovery can have made this replica the leader, and the result is then apierror.ReplicaNotReady.
func (g *Group) ProposeUnlessRecovered(ctx context.Context, data []byte, class Class, recoveryNumber uint64) (any, error) {
	return g.proposals.runProposal(ctx, class, func() (*proposal, error) {
		if g.getRecoveryNumber() != recoveryNumber {
			return nil, g.newNotReadyError("has been recovered during the request")
		}
		return g.proposals.appendProposal(data, class)
	})
}

// RunAfterProposals calls action once the proposals that are now pending have been confirmed or abandoned.
func (g *Group) RunAfterProposals(action func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.proposals.pending) == 0 {
		go action()
		return
	}
	last := g.proposals.pending[len(g.proposals.pending)-1]
	go func() {
		<-last.done
		action()
	}()
}

// runProposal calls appendEntry on a leader, and waits for the entry's result.
func (q *proposalQueue) runProposal(ctx context.Context, class Class, appendEntry func() (*proposal, error)) (any, error) {
	appended, err := q.admitProposal(ctx, class, appendEntry)
	if err != nil {
		return nil, err
	}
	return q.waitForResult(ctx, appended)
}

func (q *proposalQueue) waitForResult(ctx context.Context, appended *proposal) (any, error) {
	select {
	case <-appended.done:
	case <-ctx.Done():
		return nil, apierror.New(apierror.Unavailable, "the entry in group %d is not confirmed yet: %v", q.group.id, ctx.Err())
	}
	if appended.err != nil && appended.isApplied {
		return nil, apierror.New(apierror.Unavailable, "the result of the committed entry %d is unknown: %v", appended.id.Index, appended.err)
	} else if appended.err != nil {
		return nil, appended.err
	}
	return appended.result, nil
}

// admitProposal waits at most AdmissionTicks for the backlog to leave room for class. Proposals
// that have to wait are admitted in order: only the holder of the class's lock looks for room.
func (q *proposalQueue) admitProposal(ctx context.Context, class Class, appendEntry func() (*proposal, error)) (*proposal, error) {
	g := q.group
	var timeout <-chan time.Time
	lock, hasLock := q.admissionLocks[class], false
	defer func() {
		if hasLock {
			<-lock
		}
	}()
	for {
		var appended *proposal
		var backlogReduced <-chan struct{}
		var err error
		isRunning := g.update(func() {
			if err = q.checkProposal(class); err != nil || !hasLock && len(lock) > 0 {
				return
			} else if backlogReduced = q.backlog.CheckCapacity(class); backlogReduced == nil {
				appended, err = appendEntry()
			}
		})
		switch {
		case appended != nil || err != nil:
			return appended, err
		case !isRunning:
			return nil, q.newNotLeaderError(0)
		case timeout == nil:
			timeout = time.After(g.timing.ConvertToDuration(g.timing.AdmissionTicks))
		}
		var awaitedLock chan struct{}
		if !hasLock {
			awaitedLock, backlogReduced = lock, nil
		}
		select {
		case awaitedLock <- struct{}{}:
			hasLock = true
			continue
		case <-backlogReduced:
			continue
		case <-timeout:
		case <-ctx.Done():
		}
		return nil, apierror.New(apierror.Overloaded, "group %d has too many unapplied entries", g.id)
	}
}

// checkProposal wakes the group, and returns the error that no wait for capacity would avoid.
func (q *proposalQueue) checkProposal(class Class) error {
	g := q.group
	if g.quiescence.wakeAllReplicas(); !g.isLeader() {
		return q.newNotLeaderError(g.leader)
	} else if g.isDiverged() || q.hasOwnRemovalInLog() {
		return q.newNotLeaderError(0)
	}
	return g.space.checkDiskSpace(class)
}

// hasOwnRemovalInLog means that the proofs of other voters may already ignore this replica's log. An entry that
// it committed as the leader could then be lost with one old disk.
func (q *proposalQueue) hasOwnRemovalInLog() bool {
	g := q.group
	return !slices.Contains(g.findMembershipAt(g.state.LastIndex).Voters, uint64(g.memberID))
}

func (q *proposalQueue) appendProposal(data []byte, class Class) (*proposal, error) {
	appended := newProposal()
	if err := q.appendProposals([]*proposal{appended}, [][]byte{data}, class); err != nil {
		return nil, err
	}
	return appended, nil
}

// appendProposals appends all records, one for each of proposals, or none. An update may call it once.
func (q *proposalQueue) appendProposals(proposals []*proposal, records [][]byte, class Class) error {
	g := q.group
	if err := g.node.ProposeEntries(records); err != nil {
		return q.newNotLeaderError(memberID(g.node.BasicStatus().LeadTransferee))
	}
	for i, appended := range proposals {
		// Every update leaves the log equal to Raft's, so the new entries directly follow it.
		appended.id = entryID{Term: g.state.Term, Index: g.state.LastIndex + 1 + uint64(i)}
		if class != ClassBulk {
			appended.proposalTime = time.Now()
		}
		if class == ClassUrgent {
			appended.urgentBytes = int64(len(records[i]) + entryOverheadBytes)
			q.urgentBytes += appended.urgentBytes
		}
	}
	q.pending = append(q.pending, proposals...)
	return nil
}

func (q *proposalQueue) newNotLeaderError(leader memberID) error {
	err := apierror.New(apierror.NotLeader, "node %d is not the leader of group %d", q.group.host.config.NodeID, q.group.id)
	err.LeaderNodeID = uint64(leader.GetNodeID())
	return err
}

func (q *proposalQueue) takeFirst() *proposal {
	first := q.pending[0]
	q.pending[0], q.pending = nil, q.pending[1:]
	q.urgentBytes -= first.urgentBytes
	return first
}

// resolveProposals ends the proposals whose outcome follows from an applied entry. Terms never fall
// along a log, so a pending proposal with a lower ID than applied can no longer be committed.
func (q *proposalQueue) resolveProposals(applied entryID, result any) {
	for len(q.pending) > 0 && !applied.IsBefore(q.pending[0].id) {
		if first := q.takeFirst(); first.id == applied {
			first.isApplied, first.result = true, result
			q.group.barrier.awaitConfirmation(&first.readRound, applied.Index)
		} else {
			first.finishRound(q.newNotLeaderError(q.group.leader))
		}
	}
}

// expireProposals gives a former leader a short time to learn the outcomes from its successor.
func (q *proposalQueue) expireProposals() {
	g := q.group
	if !g.isLeader() && g.tick-g.roleChangeTick > g.timing.ElectionTicks/2 {
		q.abandonProposals("the leader changed")
	}
}

func (q *proposalQueue) abandonProposals(reason string) {
	for len(q.pending) > 0 {
		q.takeFirst().finishRound(apierror.New(apierror.Unavailable, "the outcome in group %d is unknown: %s", q.group.id, reason))
	}
}

func (q *proposalQueue) measureBacklog() backlog.Sizes {
	g := q.group
	sizes := backlog.Sizes{Unapplied: g.log.countBytes(g.appliedIndex, g.state.LastIndex), Urgent: q.urgentBytes}
	if g.isLeader() {
		sizes.Proposed = sizes.Unapplied
	} else if !g.isRestoring() {
		sizes.Followed = g.countCommittedBacklog()
	}
	return sizes
}

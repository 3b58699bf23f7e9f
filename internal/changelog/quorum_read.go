package changelog

import (
	"encoding/binary"
	"slices"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/pb"
)

// A quorum read needs no leader. Every committed entry is in the log of a majority, so a replica
// that has applied up to the highest last index of any majority has applied all of them.

func (r *readRound) getNonce() uint64 {
	return binary.LittleEndian.Uint64(r.requestContext) + binary.LittleEndian.Uint64(r.requestContext[8:])
}

// requestLastIndexes first asks just enough voters, and all of them when it repeats the request.
func (g *Group) requestLastIndexes(round *readRound) {
	voters := g.state.Membership.Voters
	requestCount := len(voters)
	if round.replied == nil && slices.Contains(voters, uint64(g.memberID)) {
		requestCount = len(voters) / 2
	}
	round.replied = []memberID{}
	for _, voter := range voters {
		if member := memberID(voter); member != g.memberID && requestCount > 0 {
			requestCount--
			g.host.transport.sendMessage(member.getNodeID(), controlLane, &pb.RaftMessage{
				GroupId: uint32(g.id), FromMemberId: uint64(g.memberID), Body: &pb.RaftMessage_Query{Query: &pb.RaftStateQuery{Nonce: round.getNonce()}},
			})
		}
	}
	g.countLastIndex(g.memberID, g.buildStateReply())
}

func (g *Group) countLastIndex(sender memberID, reply *pb.RaftStateReply) {
	b, voters := &g.barrier, g.state.Membership.GetVoters()
	round := b.requested
	if round == nil || sender != g.memberID && reply.Nonce != round.getNonce() || reply.IsUnproven ||
		!slices.Contains(voters, uint64(sender)) || slices.Contains(round.replied, sender) {
		return
	}
	round.replied, round.readIndex = append(round.replied, sender), max(round.readIndex, reply.LastIndex)
	if len(round.replied) > len(voters)/2 {
		b.confirmed, b.requested = append(b.confirmed, round), nil
		b.releaseRounds(g.appliedIndex)
	}
}

// failRoundsOfOldMembership runs before a new membership takes effect. A majority of the old voters
// knows nothing of the entries after it.
func (g *Group) failRoundsOfOldMembership() {
	g.barrier.failRounds(apierror.New(apierror.ReplicaNotReady, "the membership of group %d changed during the read barrier", g.id))
}

package model

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A user's membership and the route are in the home partition. One document is in the second, until a split moves it to the third.
const (
	homeID, parentID, childID = 1, 2, 3
	noGroup                   = -1
)

// instant is the committed state of all logs after one write.
type instant struct {
	// positions is indexed by partition ID. The positions of different partitions are unrelated.
	positions [4]uint64
	// userGroups is a bit set.
	userGroups, allowedGroup                            int
	membershipTimestamp, aclTimestamp, contentTimestamp uint64
	isDeleted, isSplit                                  bool
	generationID                                        uint64
}

func (i *instant) getDocumentPartition() uint32 { return parentID + uint32(convertToBit(i.isSplit)) }

// getVisibleVersion returns 0 if a member of groups cannot read the document.
func (i *instant) getVisibleVersion(groups int) int64 {
	if i.isDeleted || i.allowedGroup == noGroup || groups>>i.allowedGroup&1 == 0 {
		return 0
	}
	return int64(i.contentTimestamp)
}

func (i *instant) takePosition(partition uint32) uint64 {
	i.positions[partition]++
	return i.positions[partition]
}

func (i *instant) getRange(partition uint32) keyspace.Range {
	keys := keyspace.Range{First: keyspace.Key{DocumentHash: uint64(partition)}, Last: keyspace.Key{DocumentHash: uint64(partition)}}
	if partition == parentID && !i.isSplit {
		keys.Last.DocumentHash = childID
	}
	return keys
}

// getPrincipals encodes userGroups as the number of names.
func (i *instant) getPrincipals() *pb.Principals {
	return &pb.Principals{Names: make([]string, i.userGroups), MembershipTimestamp: i.membershipTimestamp}
}

var writes = []struct {
	name  string
	apply func(*instant)
}{
	{"the user joins or leaves group 0", func(i *instant) { i.userGroups, i.membershipTimestamp = i.userGroups^1, i.takePosition(homeID) }},
	{"the user joins or leaves group 1", func(i *instant) { i.userGroups, i.membershipTimestamp = i.userGroups^2, i.takePosition(homeID) }},
	{"the ACL changes group", func(i *instant) {
		i.allowedGroup, i.aclTimestamp = (i.allowedGroup+1)%2, i.takePosition(i.getDocumentPartition())
	}},
	{"the ACL is reset", func(i *instant) { i.allowedGroup, i.aclTimestamp = noGroup, i.takePosition(i.getDocumentPartition()) }},
	{"a put", func(i *instant) { i.isDeleted, i.contentTimestamp = false, i.takePosition(i.getDocumentPartition()) }},
	{"a delete", func(i *instant) { i.isDeleted, i.contentTimestamp = true, i.takePosition(i.getDocumentPartition()) }},
	{"a cutover", func(i *instant) { i.generationID, _ = i.generationID+1, i.takePosition(homeID) }},
	// It is last, because it happens at most once.
	{"a split", func(i *instant) { i.isSplit, i.positions[childID] = true, i.takePosition(parentID) }},
}

// replicaDefects are ways in which replicas can break their side of the protocol. The zero value is the design.
type replicaDefects struct {
	ignoresTokens, omitsFirstBarrier, omitsScoringBarrier, omitsLastBarrier, forgetsWriteTimestamps, forgetsACLTimestamps, reusesHistoryID bool
	// These concern FindPageFromTable. With advancesTokens, a read token is that of the partition's next write.
	omitsSecondBarrier, forgetsRejections, advancesTokens bool
	// These make the home partition agree with any guess of the principals, or of the generation.
	echoesPrincipals, acceptsAnyGeneration bool
	// forgetsMembershipTimestamps makes the corrected search report that of the search before it.
	forgetsMembershipTimestamps bool
	// guesses is no defect. It lets the router guess, which multiplies the executions by 15.
	guesses bool
}

// modelCluster implements coordinator.Cluster. Writes commit during each round, and each answer is from any state that its
// barrier or read token allows. That covers any number of replicas with any lag, and so every hedge and failover.
type modelCluster struct {
	replicaDefects
	*choices
	history             []instant
	remainingWriteCount int
	// roundStart is the index in history of the state in which the current round began.
	roundStart int
	// scoredGenerationID is that of the last scoring round.
	scoredGenerationID uint64
	// historyID changes with a recovery.
	historyID uint64
	// hasTable means that the home partition's statistics are from a table.
	hasTable bool
	// membershipTimestamp is that of the last answer of scoreHome.
	membershipTimestamp uint64
	// roundCount counts the rounds of all searches.
	roundCount int
}

func (c *modelCluster) getNewest() *instant { return &c.history[len(c.history)-1] }

func (c *modelCluster) startRound(name string) {
	c.logStep(name)
	c.roundCount++
	for c.roundStart = len(c.history) - 1; c.remainingWriteCount > 0; c.remainingWriteCount-- {
		next := *c.getNewest()
		choice := c.choose(len(writes) + 1 - int(convertToBit(next.isSplit)))
		if choice == 0 {
			return
		}
		writes[choice-1].apply(&next)
		c.logStep(writes[choice-1].name)
		c.history = append(c.history, next)
	}
}

// chooseState returns any state of partition from history[first] and from minPosition on.
func (c *modelCluster) chooseState(partition uint32, first int, minPosition uint64) *instant {
	var buffer [8]*instant
	candidates := buffer[:0]
	for index := first; index < len(c.history); index++ {
		if state := &c.history[index]; state.positions[partition] >= minPosition {
			candidates, minPosition = append(candidates, state), state.positions[partition]+1
		}
	}
	return candidates[c.choose(len(candidates))]
}

func (c *modelCluster) readReplica(read *pb.PartitionRead, omitsBarrier bool) (state *instant) {
	switch {
	case read.MinTimestamp == 0 && omitsBarrier, read.MinTimestamp != 0 && c.ignoresTokens:
		state = c.chooseState(read.PartitionId, 0, 1)
	case read.MinTimestamp == 0:
		state = c.chooseState(read.PartitionId, c.roundStart, 1)
	default:
		state = c.chooseState(read.PartitionId, 0, read.MinTimestamp)
	}
	if c.isTracing {
		c.logStep(fmt.Sprintf("  partition %d answers at position %d", read.PartitionId, state.positions[read.PartitionId]))
	}
	return state
}

func (c *modelCluster) IsOverdue() bool { return true }

func (c *modelCluster) CollectStatistics(request *pb.StatisticsRequest) (answers []*pb.PartitionStatistics, _ error) {
	c.startRound("CollectStatistics")
	for _, read := range request.Partitions {
		id, state := read.PartitionId, c.readReplica(read, c.omitsFirstBarrier)
		answer := &pb.PartitionStatistics{Range: state.getRange(id).Encode(), Timestamp: state.positions[id]}
		answer.GenerationId = cmp.Or(request.Search.GenerationId, request.GuessedGenerationId)
		answer.HasNoMatch = request.Search.Statistics == nil && (state.isDeleted || id != state.getDocumentPartition())
		if id == homeID {
			answer.GenerationId, answer.Principals = cmp.Or(request.Search.GenerationId, state.generationID), state.getPrincipals()
			if c.hasTable && request.Search.Statistics == nil {
				answer.Statistics = &pb.Statistics{TableId: 1}
			}
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func (c *modelCluster) Score(request *pb.ScoreRequest) (answers []*pb.SearchResponse, _ error) {
	c.startRound("Score")
	if request.Principals == nil {
		return []*pb.SearchResponse{c.scoreHome(request)}, nil
	}
	c.scoredGenerationID = request.Search.GenerationId
	for _, read := range request.Partitions {
		if request.IsGuess && read.PartitionId == homeID {
			answers = append(answers, c.scoreHome(request))
			continue
		}
		id, state := read.PartitionId, c.readReplica(read, c.omitsScoringBarrier && read.PartitionId == homeID || c.omitsSecondBarrier && request.Sample != nil)
		answer := &pb.SearchResponse{Range: state.getRange(id).Encode(), Timestamp: state.positions[id], GenerationId: c.scoredGenerationID, HistoryId: c.historyID}
		answer.Timestamp += uint64(convertToBit(c.advancesTokens))
		answer.ConfirmedTimestamp = answer.Timestamp
		answer.Corrections = countWords(request, state.getDocumentPartition() == id, state.getVisibleVersion(len(request.Principals.Names)))
		if id == homeID && read.MinTimestamp == 0 {
			answer.MembershipTimestamp = new(state.membershipTimestamp)
		}
		if answers = append(answers, answer); id != state.getDocumentPartition() {
			continue
		}
		// A catalog that was loaded from the store has no trace of a reset ACL, or of that of a deleted document.
		if isForgotten := (state.isDeleted || state.allowedGroup == noGroup) && c.choose(2) == 1; !isForgotten && !c.forgetsACLTimestamps {
			answer.AclTimestamp = state.aclTimestamp
		}
		version, writeTimestamp := state.getVisibleVersion(len(request.Principals.Names)), max(state.contentTimestamp, state.aclTimestamp)
		if c.forgetsWriteTimestamps {
			writeTimestamp = 0
		}
		switch {
		case version == 0 && !c.forgetsRejections && c.wasReadable(state, len(request.Principals.Names)):
			answer.RejectionTimestamp = min(writeTimestamp, answer.AclTimestamp)
		case version == 0:
		case read.MaxWriteTimestamp != 0 && writeTimestamp > read.MaxWriteTimestamp:
			answer.OmitsRecentWrites = true
		case request.Search.CountTotal: // With a total, the document stands for a match beyond the page.
			answer.Total, answer.CountTimestamp = uint64(version), writeTimestamp
		default:
			answer.Hits = []*pb.Hit{{Version: version, WriteTimestamp: writeTimestamp}}
			if request.Sample != nil {
				answer.Hits[0].Text = &pb.HitText{}
			}
		}
	}
	return answers, nil
}

// countWords makes each readable version of the document the source of a candidate, whose count is that version.
func countWords(request *pb.ScoreRequest, hasDocument bool, version int64) []*pb.Correction {
	if len(request.Words) == 0 {
		return nil
	} else if !hasDocument || version == 0 {
		return []*pb.Correction{{}}
	}
	return []*pb.Correction{{Candidates: []*pb.Candidate{{Terms: []string{"word"}, DocumentCount: uint32(version)}}}}
}

// wasReadable reports whether the document is live in state, and a member of groups could read it earlier. Only then do the grants name it.
func (c *modelCluster) wasReadable(state *instant, groups int) bool {
	for i := 0; &c.history[i] != state && !state.isDeleted; i++ {
		if c.history[i].getVisibleVersion(groups) != 0 {
			return true
		}
	}
	return false
}

func (c *modelCluster) scoreHome(request *pb.ScoreRequest) *pb.SearchResponse {
	state := c.readReplica(request.Partitions[0], c.omitsFirstBarrier)
	isWrongGeneration := request.IsGuess && request.Search.After == nil && request.Search.GenerationId != state.generationID
	if isWrongGeneration && !c.acceptsAnyGeneration {
		return &pb.SearchResponse{}
	}
	principals := state.getPrincipals()
	if request.IsGuess && c.echoesPrincipals {
		principals.Names = request.Principals.Names
	}
	if c.forgetsMembershipTimestamps && request.Search.Expansion != nil {
		principals.MembershipTimestamp = c.membershipTimestamp
	}
	c.membershipTimestamp = principals.MembershipTimestamp
	return &pb.SearchResponse{
		Range: state.getRange(homeID).Encode(), Timestamp: state.positions[homeID], ConfirmedTimestamp: state.positions[homeID], HistoryId: c.historyID, Principals: principals,
		GenerationId: cmp.Or(request.Search.GenerationId, state.generationID), Statistics: &pb.Statistics{TableId: 1, Expansion: request.Search.Expansion},
		Corrections: countWords(request, false, 0),
	}
}

func (c *modelCluster) FetchTexts(request *pb.FetchTextsRequest) (answers []*pb.PartitionTexts, _ error) {
	c.startRound("FetchTexts")
	for _, read := range request.Partitions {
		answer := &pb.PartitionTexts{Texts: slices.Repeat([]*pb.HitText{{}}, len(read.References))}
		if answers = append(answers, answer); read.User != "" {
			answer.Principals = c.readReplica(&pb.PartitionRead{PartitionId: read.PartitionId}, c.omitsLastBarrier).getPrincipals()
		}
	}
	return answers, nil
}

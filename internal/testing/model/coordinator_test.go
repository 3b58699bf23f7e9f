package model

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/router/coordinator"
)

// maxWriteCount bounds the writes before and during one search.
const maxWriteCount = 3

const noLeakedWord property = "a correction is from a document that the user could read"

// choices enumerates the executions of deterministic code, by running it again for each sequence of results of choose.
type choices struct {
	taken     []choice
	nextIndex int
	isTracing bool
	trace     []string
}

type choice struct{ value, count int }

// choose returns a number below count.
func (c *choices) choose(count int) int {
	if c.nextIndex == len(c.taken) {
		c.taken = append(c.taken, choice{0, count})
	}
	c.nextIndex++
	return c.taken[c.nextIndex-1].value
}

// advance selects the next execution in depth-first order, and returns false after the last.
func (c *choices) advance() bool {
	for c.nextIndex = 0; len(c.taken) > 0; c.taken = c.taken[:len(c.taken)-1] {
		last := &c.taken[len(c.taken)-1]
		if last.value++; last.value < last.count {
			return true
		}
	}
	return false
}

func (c *choices) logStep(step string) {
	if c.isTracing {
		c.trace = append(c.trace, step)
	}
}

// startModelCluster returns a cluster after the writes that precede a search.
func startModelCluster(defects replicaDefects, decisions *choices) *modelCluster {
	first := instant{positions: [4]uint64{homeID: 1, parentID: 1}, generationID: 1}
	first.membershipTimestamp, first.aclTimestamp, first.contentTimestamp = 1, 1, 1
	first.userGroups = decisions.choose(2)
	c := &modelCluster{replicaDefects: defects, choices: decisions, history: []instant{first}, remainingWriteCount: maxWriteCount}
	c.startRound([...]string{"The document is not readable", "The document is readable"}[first.userGroups])
	return c
}

func (i *instant) listPartitions() (partitions []*clustermap.Partition) {
	for id := uint32(homeID); id <= i.getDocumentPartition(); id++ {
		partitions = append(partitions, &clustermap.Partition{ID: keyspace.PartitionID(id), Range: i.getRange(id)})
	}
	return partitions
}

// runCoordinator runs one search of the router's coordinator, and returns the property that its page violates, if any.
func runCoordinator(t *testing.T, defects replicaDefects, query *pb.SearchRequest, decisions *choices) property {
	c := startModelCluster(defects, decisions)
	start := len(c.history) - 1
	// The router's last search has just ended, or it preceded a recovery that discarded a position.
	seen, historyID := *c.getNewest(), uint64(0)
	if decisions.choose(2) == 1 {
		seen.positions[homeID]++
		historyID = uint64(convertToBit(!defects.reusesHistoryID))
	}
	memory := fillMemory(t, defects, seen, historyID)
	// The router's map is the first one, until a partition answers for another range.
	for known := c.history[0]; ; known = *c.getNewest() {
		search := coordinator.NewSearch(c, known.listPartitions(), query)
		search.RecallTokens(memory)
		page, err := search.FindPage(known.generationID)
		if err == nil {
			return c.checkPage(page, query, c.history[start:])
		} else if defects != (replicaDefects{}) && known.isSplit {
			return ""
		} else if !apierror.HasCode(err, apierror.WrongRange) || known.isSplit {
			t.Fatal(err)
		}
	}
}

func (c *modelCluster) checkPage(page *pb.SearchResponse, query *pb.SearchRequest, during []instant) property {
	version := int64(page.Total)
	for _, hit := range page.Hits {
		version += hit.Version
	}
	wasVisible := func(version int64) bool {
		return slices.ContainsFunc(during, func(i instant) bool { return i.getVisibleVersion(i.userGroups) == version })
	}
	wasTrue, corrections := wasVisible(version), page.Statistics.GetExpansion().GetCorrections()
	switch {
	case len(corrections) > 0 && !wasVisible(int64(corrections[0].Candidates[0].DocumentCount)):
		return noLeakedWord
	case len(page.Hits) > 1, !wasTrue && version != 0:
		return noLeak
	case !wasTrue && !page.Stale:
		return freshIsComplete
	case version != 0 && page.GenerationId != c.scoredGenerationID:
		return oneGeneration
	}
	return checkProperty(query.GenerationId != 0 || page.GenerationId >= during[0].generationID, noEarlierRoute)
}

// exploreExecutions runs every execution, or stops at the first that violates a property.
func exploreExecutions(t *testing.T, run func(*testing.T, replicaDefects, *pb.SearchRequest, *choices) property, defects replicaDefects, query *pb.SearchRequest) property {
	var decisions choices
	for executionCount := 1; ; executionCount++ {
		if violation := run(t, defects, query, &decisions); violation != "" {
			decisions.nextIndex, decisions.isTracing = 0, true
			run(t, defects, query, &decisions)
			t.Logf("execution %d violates %q:\n%s", executionCount, violation, strings.Join(decisions.trace, "\n"))
			return violation
		}
		if !decisions.advance() {
			t.Logf("%d executions", executionCount)
			return ""
		}
	}
}

func TestCoordinatorKeepsEveryProperty(t *testing.T) {
	for name, query := range map[string]*pb.SearchRequest{
		"first page": {User: "u", Limit: 2, QueryVersion: 3},
		"version 2":  {User: "u", Limit: 2},
		"total":      {User: "u", Limit: 2, CountTotal: true, QueryVersion: 3},
		"cursor":     {User: "u", Limit: 2, GenerationId: 1, Statistics: &pb.Statistics{}, QueryVersion: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violation := exploreExecutions(t, runCoordinator, replicaDefects{}, query); violation != "" {
				t.Errorf("violated: %s", violation)
			}
		})
	}
}

func TestReplicaDefectViolatesAProperty(t *testing.T) {
	for defects, expected := range map[replicaDefects][]property{
		{ignoresTokens: true}:          {noLeak, freshIsComplete},
		{omitsFirstBarrier: true}:      {noLeak, freshIsComplete, noEarlierRoute},
		{omitsScoringBarrier: true}:    {noLeak, freshIsComplete},
		{reusesHistoryID: true}:        {noLeak, freshIsComplete},
		{omitsLastBarrier: true}:       {noLeak, freshIsComplete},
		{forgetsWriteTimestamps: true}: {noLeak},
		{forgetsRejections: true}:      {freshIsComplete},
		{forgetsACLTimestamps: true}:   {freshIsComplete},
	} {
		t.Run(fmt.Sprintf("%+v", defects), func(t *testing.T) {
			t.Parallel()
			if violation := exploreExecutions(t, runCoordinator, defects, &pb.SearchRequest{User: "u", Limit: 2, QueryVersion: 3}); !slices.Contains(expected, violation) {
				t.Errorf("violation = %q, expected one of %q", violation, expected)
			}
		})
	}
}

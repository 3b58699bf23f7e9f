package model

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/coordinator"
)

// searchWithMemory is one attempt of a router whose map and configuration are those of known.
func (c *modelCluster) searchWithMemory(memory *coordinator.Memory, known *instant, query *pb.SearchRequest) (*pb.SearchResponse, error) {
	page, err := coordinator.NewSearch(c, known.listPartitions(), query).FindPageFromTable(memory, known.generationID)
	if page != nil || err != nil {
		return page, err
	}
	search := coordinator.NewSearch(c, known.listPartitions(), query)
	defer search.RecordAnswers(memory)
	return search.FindPage(known.generationID)
}

// fillMemory returns the memory of a router whose earlier searches have seen state.
func fillMemory(t *testing.T, defects replicaDefects, state instant, catalogID uint64) *coordinator.Memory {
	memory := &coordinator.Memory{}
	c := &modelCluster{choices: &choices{}, history: []instant{state}, catalogID: catalogID, hasTable: true}
	c.advancesTokens = defects.advancesTokens
	for range 2 {
		_, err := c.searchWithMemory(memory, &state, &pb.SearchRequest{User: "u", Limit: 2})
		require.NoError(t, err)
	}
	return memory
}

// runHomeFirst is runCoordinator for an organization with a table of statistics.
func runHomeFirst(t *testing.T, defects replicaDefects, query *pb.SearchRequest, decisions *choices) property {
	c := startModelCluster(defects, decisions)
	c.hasTable = true
	start := len(c.history) - 1
	// The router's last search saw any earlier state, or one whose last position in each partition a recovery has discarded.
	choice := decisions.choose(start + 2)
	known, catalogID := c.history[min(choice, start)], uint64(0)
	if choice > start {
		for id := range known.positions {
			known.positions[id]++
		}
		catalogID = uint64(convertToBit(!defects.reusesCatalogID))
	}
	c.logStep(fmt.Sprintf("The router has seen the positions %v", known.positions[1:]))
	for memory := fillMemory(t, defects, known, catalogID); ; known = *c.getNewest() {
		page, err := c.searchWithMemory(memory, &known, query)
		if err == nil {
			return c.checkPage(page, query, c.history[start:])
		} else if defects != (replicaDefects{}) && known.isSplit {
			return ""
		} else if !apierror.HasCode(err, apierror.WrongRange) || known.isSplit {
			t.Fatal(err)
		}
	}
}

func TestHomeFirstKeepsEveryProperty(t *testing.T) {
	for name, test := range map[string]struct {
		query      *pb.SearchRequest
		lacksTable bool
	}{
		"first page":    {&pb.SearchRequest{User: "u", Limit: 2}, false},
		"removed table": {&pb.SearchRequest{User: "u", Limit: 2}, true},
		"cursor":        {&pb.SearchRequest{User: "u", Limit: 2, GenerationId: 1, Statistics: &pb.Statistics{TableId: 1}, After: &pb.SearchAfter{}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violation := exploreExecutions(t, runHomeFirst, replicaDefects{lacksTable: test.lacksTable}, test.query); violation != "" {
				t.Errorf("violated: %s", violation)
			}
		})
	}
}

func TestReplicaDefectViolatesAPropertyOfHomeFirst(t *testing.T) {
	for defects, expected := range map[replicaDefects][]property{
		{omitsFirstBarrier: true}:      {noLeak, freshIsComplete, noEarlierRoute},
		{omitsSecondBarrier: true}:     {noLeak, freshIsComplete},
		{omitsLastBarrier: true}:       {noLeak, freshIsComplete},
		{reusesCatalogID: true}:        {noLeak, freshIsComplete},
		{advancesTokens: true}:         {noLeak, freshIsComplete},
		{forgetsWriteTimestamps: true}: {noLeak, freshIsComplete},
		{forgetsRejections: true}:      {freshIsComplete},
	} {
		t.Run(fmt.Sprintf("%+v", defects), func(t *testing.T) {
			t.Parallel()
			if violation := exploreExecutions(t, runHomeFirst, defects, &pb.SearchRequest{User: "u", Limit: 2}); !slices.Contains(expected, violation) {
				t.Errorf("violation = %q, expected one of %q", violation, expected)
			}
		})
	}
}

func TestHomeFirstTakesTwoRoundsUnlessThePageDependsOnALaterWrite(t *testing.T) {
	for writeIndex, expectedRoundCount := range map[int]int{0: 2, 2: 3, 4: 3, 5: 2} {
		c := startModelCluster(replicaDefects{}, &choices{taken: []choice{{1, 2}}})
		c.hasTable, c.remainingWriteCount = true, 0
		next := *c.getNewest()
		memory := fillMemory(t, replicaDefects{}, next, 0)
		writes[writeIndex].apply(&next)
		c.history, c.roundCount = append(c.history, next), 0
		_, err := c.searchWithMemory(memory, &next, &pb.SearchRequest{User: "u", Limit: 2})
		require.NoError(t, err)
		require.Equal(t, expectedRoundCount, c.roundCount, writes[writeIndex].name)
	}
}

package model

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/coordinator"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// modelGuesser guesses nothing, or any memberships with the generation of the router's map.
type modelGuesser struct {
	*modelCluster
	generationID uint64
}

func (g modelGuesser) GuessSearch(query *pb.SearchRequest) (_ *pb.SearchRequest, _ *pb.Principals, words []*pb.Correction) {
	choice := g.choose(5)
	if choice == 0 {
		return nil, nil, nil
	}
	g.logStep(fmt.Sprintf("The router guesses the groups %02b", choice-1))
	if query = query.CloneVT(); query.CorrectsTypos && query.Expansion == nil {
		words = []*pb.Correction{{}}
	}
	query.GenerationId, query.Statistics = cmp.Or(query.GenerationId, g.generationID), &pb.Statistics{TableId: 1, Expansion: query.Expansion}
	return query, (&instant{userGroups: choice - 1}).getPrincipals(), words
}

func (modelGuesser) GetTimestamp() uint64                { return 0 }
func (modelGuesser) RecordHomeAnswer(*pb.SearchResponse) {}

// searchWithMemory is one attempt of a router whose map and configuration are those of known.
func (c *modelCluster) searchWithMemory(memory *coordinator.Memory, known *instant, query *pb.SearchRequest) (*pb.SearchResponse, error) {
	search := coordinator.NewSearch(c, known.listPartitions(), query)
	if c.guesses {
		search.Guesser = modelGuesser{c, known.generationID}
	}
	return search.FindPageFromTable(memory, known.generationID)
}

// fillMemory returns the memory of a router whose earlier searches have seen state.
func fillMemory(t *testing.T, defects replicaDefects, state instant, historyID uint64) *coordinator.Memory {
	memory := &coordinator.Memory{}
	c := &modelCluster{choices: &choices{}, history: []instant{state}, historyID: historyID, hasTable: true}
	c.advancesTokens = defects.advancesTokens
	query := &pb.SearchRequest{User: "u", Limit: 2}
	first := coordinator.NewSearch(c, state.listPartitions(), query)
	_, err := first.FindPage(state.generationID)
	first.RecordAnswers(memory)
	if page, laterErr := c.searchWithMemory(memory, &state, query); page == nil || err != nil {
		t.Fatal("the earlier searches have no page:", err, laterErr)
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
	known, historyID := c.history[min(choice, start)], uint64(0)
	if choice > start {
		for id := range known.positions {
			known.positions[id]++
		}
		historyID = uint64(convertToBit(!defects.reusesHistoryID))
	}
	c.logStep(fmt.Sprintf("The router has seen the positions %v", known.positions[1:]))
	for memory := fillMemory(t, defects, known, historyID); ; known = *c.getNewest() {
		page, err := c.searchWithMemory(memory, &known, query)
		if page == nil && err == nil {
			return "" // A new search follows, as in runCoordinator.
		} else if err == nil {
			return c.checkPage(page, query, c.history[start:])
		} else if defects != (replicaDefects{guesses: defects.guesses}) && known.isSplit {
			return ""
		} else if !apierror.HasCode(err, apierror.WrongRange) || known.isSplit {
			t.Fatal(err)
		}
	}
}

func TestHomeFirstKeepsEveryProperty(t *testing.T) {
	for name, query := range map[string]*pb.SearchRequest{
		"first page": {User: "u", Limit: 2},
		"total":      {User: "u", Limit: 2, CountTotal: true},
		"typos":      {User: "u", Limit: 2, CorrectsTypos: true},
		"cursor":     {User: "u", Limit: 2, GenerationId: 1, Statistics: &pb.Statistics{TableId: 1}, After: &pb.SearchAfter{}},
	} {
		for _, guesses := range []bool{false, true} {
			if (query.CountTotal || query.CorrectsTypos) && !guesses {
				continue
			}
			t.Run(fmt.Sprintf("%s, guesses=%t", name, guesses), func(t *testing.T) {
				if t.Parallel(); guesses {
					testcluster.MarkLongTest(t)
				}
				if violation := exploreExecutions(t, runHomeFirst, replicaDefects{guesses: guesses}, query); violation != "" {
					t.Errorf("violated: %s", violation)
				}
			})
		}
	}
}

func TestReplicaDefectViolatesAPropertyOfHomeFirst(t *testing.T) {
	for defects, expected := range map[replicaDefects][]property{
		{omitsFirstBarrier: true}:                   {noLeak, freshIsComplete, noEarlierRoute},
		{omitsSecondBarrier: true}:                  {noLeak, freshIsComplete},
		{omitsLastBarrier: true}:                    {noLeak, freshIsComplete},
		{reusesHistoryID: true}:                     {noLeak, freshIsComplete},
		{advancesTokens: true}:                      {noLeak, freshIsComplete},
		{forgetsWriteTimestamps: true}:              {noLeak, freshIsComplete},
		{echoesPrincipals: true, guesses: true}:     {noLeak, freshIsComplete},
		{acceptsAnyGeneration: true, guesses: true}: {noEarlierRoute},
		{forgetsRejections: true}:                   {freshIsComplete},
	} {
		t.Run(fmt.Sprintf("%+v", defects), func(t *testing.T) {
			t.Parallel()
			if violation := exploreExecutions(t, runHomeFirst, defects, &pb.SearchRequest{User: "u", Limit: 2}); !slices.Contains(expected, violation) {
				t.Errorf("violation = %q, expected one of %q", violation, expected)
			}
		})
	}
}

func TestOmittedMembershipTimestampLeaksACorrection(t *testing.T) {
	t.Parallel()
	defects := replicaDefects{guesses: true, forgetsMembershipTimestamps: true}
	require.Equal(t, noLeakedWord, exploreExecutions(t, runHomeFirst, defects, &pb.SearchRequest{User: "u", Limit: 2, CorrectsTypos: true}))
}

func TestSearchTakesAFurtherRoundOnlyIfItDependsOnALaterWrite(t *testing.T) {
	const noGuess, bothGroups, firstGroup = 0, 4, 2
	const joinsSecondGroup, changesACL, put, deletion, cutover = 1, 2, 4, 5, 6
	for _, test := range []struct{ guess, writeIndex, expectedRoundCount int }{
		{noGuess, joinsSecondGroup, 2}, {noGuess, changesACL, 3}, {noGuess, put, 3}, {noGuess, deletion, 2}, {noGuess, cutover, 2},
		{firstGroup, deletion, 1}, {firstGroup, put, 2}, {firstGroup, joinsSecondGroup, 2}, {bothGroups, joinsSecondGroup, 2}, {firstGroup, cutover, 3},
	} {
		c := startModelCluster(replicaDefects{guesses: true}, &choices{taken: []choice{{1, 2}, {0, 1}, {test.guess, 5}}})
		c.hasTable, c.remainingWriteCount = true, 0
		known := *c.getNewest()
		memory, next := fillMemory(t, replicaDefects{}, known, 0), known
		writes[test.writeIndex].apply(&next)
		c.history, c.roundCount = append(c.history, next), 0
		page, err := c.searchWithMemory(memory, &known, &pb.SearchRequest{User: "u", Limit: 2})
		require.NoError(t, err)
		require.NotNil(t, page)
		require.Equal(t, test.expectedRoundCount, c.roundCount, "%+v", test)
	}
}

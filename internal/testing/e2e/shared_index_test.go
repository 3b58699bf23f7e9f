package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	rescoredGeneration   = "rescored"
	overriddenGeneration = "overridden"
)

var (
	rescoredScheme   = strings.Replace(analysis.InitialSchemeJSON, `"tfidf","title_boost":1`, `"bm25","title_boost":3`, 1)
	overriddenScheme = strings.TrimSuffix(rescoredScheme, "}") + `,"overrides":[{"orgs":["stemmed","late"],` + analysis.BenchmarkSchemeJSON[1:] +
		`,{"orgs":["tuned"],"scorer":{"type":"bm25","k1":3,"b":0.2}}]}`
)

func TestGenerationsShareIndexesThroughDropsSplitsAndCrashes(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 1})
	stemmed := f.newOrganization("stemmed")
	orgs := []*organization{f.newOrganization("unchanged"), f.newOrganization("tuned"), stemmed}
	for _, org := range orgs {
		org.loadDocuments(200)
	}
	editAndCheck := func(active string, others ...string) {
		t.Helper()
		for _, org := range orgs {
			start := org.random.IntN(180)
			org.writeRange(start, start+20, org.newChange)
			org.requireActiveAnswers(active)
			for _, other := range others {
				org.requireReferenceAnswers(f.api, other, false)
			}
		}
	}
	getGeneration := func(name string) *client.Generation {
		generation, err := callUntilAnswered(f.ctx, func() (*client.Generation, error) { return f.api.GetGeneration(f.ctx, name) })
		require.NoError(t, err)
		return generation
	}
	rebuild := func(name string, flags ...string) (sharedFraction float64) {
		f.waitUntilHealthy()
		f.runClientCommand(0, "", append([]string{"rebuild", "--cutover", "--name", name, "--scheme", schemeByGeneration[name]}, flags...)...)
		progress := getGeneration(name).Progress
		return float64(progress.BytesShared) / float64(progress.BytesTotal)
	}
	drop := func(name string) {
		waitUntil(t, "the generation is dropped", func() error { return f.api.DropGeneration(f.ctx, name, true) })
	}

	require.EqualValues(t, 1, rebuild(rescoredGeneration))
	require.Zero(t, getGeneration(rescoredGeneration).DiskBytes)
	editAndCheck(rescoredGeneration, oldGeneration)
	require.InDelta(t, 2.0/3, rebuild(overriddenGeneration), 0.1)
	orgs = append(orgs, f.newOrganization("late"))
	stemmed.splitInto(2)
	editAndCheck(overriddenGeneration, rescoredGeneration, oldGeneration)

	drop(oldGeneration)
	f.runClientCommand(0, "", "rollback", "--from", overriddenGeneration)
	editAndCheck(rescoredGeneration, overriddenGeneration)
	rebuild(overriddenGeneration)
	drop(rescoredGeneration)
	editAndCheck(overriddenGeneration)
	f.killProcesses(f.Nodes...)
	segmentDirectory := f.Nodes[0].DataDirectory + "/state/replicas/segments"
	require.DirExists(t, segmentDirectory)
	require.NoError(t, os.RemoveAll(segmentDirectory))
	f.restartProcesses(f.Nodes...)

	// The first index has not followed the overridden organizations since the drop.
	require.InDelta(t, 0.6, rebuild(rescoredGeneration), 0.1)
	require.Zero(t, rebuild(oldGeneration, "--full"))
	editAndCheck(oldGeneration)
	f.runOnEachReplica(func(api *client.Client) {
		for _, org := range orgs {
			org.requireReferenceAnswers(api, rescoredGeneration, false)
			org.requireReferenceAnswers(api, overriddenGeneration, false)
		}
	})
}

func TestErasureReachesSharedIndexes(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 1})
	kept, erased := f.newOrganization("late"), []*organization{f.newOrganization("stemmed"), f.newOrganization("unchanged")}
	kept.loadDocuments(20)
	for _, org := range erased {
		org.writeOperations(org.newMarkedPut())
	}
	f.runClientCommand(0, "", "rebuild", "--cutover", "--name", rescoredGeneration, "--scheme", rescoredScheme, "--full")
	f.runClientCommand(0, "", "rebuild", "--cutover", "--name", overriddenGeneration, "--scheme", overriddenScheme)
	f.runClientCommand(0, "", "generation", "drop", rescoredGeneration, "--force")
	for _, org := range erased {
		org.eraseOrg()
	}
	f.waitUntilNoFileHas(residueMarker)
	kept.requireActiveAnswers(overriddenGeneration)
}

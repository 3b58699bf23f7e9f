package replica

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestAcknowledgmentOfALargeTextWaitsAsLongAsItsCallerCan(t *testing.T) {
	newPuts := func(count, textBytes int) []*pb.Operation {
		return slices.Repeat([]*pb.Operation{storetest.NewPut(splitOrg, "mail", 1, strings.Repeat(" ", textBytes), nil)}, count)
	}
	large, small := newPuts(1, 3<<20), newPuts(3, 1<<20)
	fakeclock.RunTest(t, func(t *testing.T) {
		require.Equal(t, time.Second, getLargeRecordTimeout(t.Context(), small, 3<<20))
		require.Equal(t, maxLargeTextWait, getLargeRecordTimeout(t.Context(), large, 3<<20))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Equal(t, 5*time.Second-replyMargin, getLargeRecordTimeout(ctx, large, 3<<20))
	})
}

func TestLargeTextIsSearchableForASecondBeforeAnotherReplacesIt(t *testing.T) {
	const largeBytes = 3 << 20
	n, _ := openLeadingNode(t)
	id := "0"
	for !childKeys.Contains(keyspace.GetDocumentKey(splitOrg, id)) {
		id += "0"
	}
	configureGeneration := func(revision uint64, isPaused bool) {
		_, err := n.Append(t.Context(), &pb.AppendRequest{PartitionId: uint32(splitChildID), Configuration: &pb.Configuration{
			Revision: revision, Route: &pb.Route{ActiveGenerationId: 1},
			Generations: []*pb.Generation{{Id: 1, Scheme: []byte(analysis.InitialSchemeJSON), Ready: true, Paused: isPaused}},
		}})
		require.NoError(t, err)
	}
	newPuts := func(version int64, textBytes int) []*pb.Operation {
		return []*pb.Operation{storetest.NewPut(splitOrg, id, version, strings.Repeat(" ", textBytes), nil)}
	}
	writeText := func(version int64, textBytes int) error {
		_, err := n.Write(t.Context(), &pb.WriteRequest{PartitionId: uint32(splitChildID), Operations: newPuts(version, textBytes)})
		return err
	}
	configureGeneration(2, true)
	require.NoError(t, writeText(2, largeBytes))
	err := writeText(3, largeBytes+1)
	require.True(t, apierror.HasCode(err, apierror.Overloaded), "error=%v, expected a refusal while version 2 is not indexed", err)

	current := n.getReplica(keyspace.PartitionID(splitChildID)).state.Load()
	for name, puts := range map[string][]*pb.Operation{
		"equal text": newPuts(3, largeBytes), "small text": newPuts(3, 10), "superseded": newPuts(1, largeBytes+1),
	} {
		require.NoError(t, n.waitForLargeTexts(t.Context(), current, puts), name)
	}

	resumeTime := time.Now()
	configureGeneration(3, false)
	require.NoError(t, ctxtime.RetryUntilSuccess(t.Context(), time.Millisecond, func() error { return writeText(3, largeBytes+1) }))
	require.GreaterOrEqual(t, time.Since(resumeTime), time.Second)
}

func TestShorterTextWithTooManyTermsForAQueryIsPacedLikeALargeOne(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	var distinctWords strings.Builder
	for i := range 200_000 {
		distinctWords.WriteString(strconv.FormatInt(int64(i), 36) + "q ")
	}
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, "distinct", 1, distinctWords.String(), nil)}})
	n.countIndexedDocuments(r)
	configuration := r.state.Load().configuration.CloneVT()
	configuration.Revision, configuration.Generations[0].Paused = 2, true
	n.applyRecord(r, &pb.Record{Configuration: configuration})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	text := distinctWords.String()
	for _, id := range []string{"other", "distinct"} {
		current := n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, id, 2, text+"2", nil)}}).state
		err := n.waitForLargeTexts(ctx, current, []*pb.Operation{storetest.NewPut(splitOrg, id, 3, text+"33", nil)})
		require.Equal(t, id == "distinct", apierror.HasCode(err, apierror.Overloaded), "id=%s, error=%v", id, err)
	}
}

func TestWaitForLargeTextContinuesInTheChildOfASplit(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	parent, id := n.loadParent(10), "attachment"
	for !childKeys.Contains(keyspace.GetDocumentKey(splitOrg, id)) {
		id += "0"
	}
	configuration := parent.state.Load().configuration.CloneVT()
	configuration.Revision, configuration.Generations[0].Paused = 2, true
	n.applyRecord(parent, &pb.Record{Configuration: configuration})
	put := storetest.NewPut(splitOrg, id, 1, "ticket", nil)
	applied := n.applyRecord(parent, &pb.Record{Operations: []*pb.Operation{put}}).state
	n.splitParent(parent)

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	parent.waitForTextAfterSplits(ctx, applied, put)
	require.Error(t, ctx.Err(), "the wait has ended while the child is paused")

	configuration = configuration.CloneVT()
	configuration.Revision, configuration.Generations[0].Paused = 3, false
	n.applyRecord(n.openReplica(splitChildID), &pb.Record{Configuration: configuration})
	ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	parent.waitForTextAfterSplits(ctx, applied, put)
	require.NoError(t, ctx.Err())
}

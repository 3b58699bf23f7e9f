package router

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// hasExistedTogether reports whether the selected IDs had the versions in replayed after some prefix of writes.
func hasExistedTogether(writes []string, replayed map[string]int64, isSelected func(id string) bool) bool {
	expected, versions := maps.Clone(replayed), map[string]int64{}
	maps.DeleteFunc(expected, func(id string, _ int64) bool { return !isSelected(id) })
	for _, id := range writes {
		if isSelected(id) && !maps.Equal(versions, expected) {
			versions[id]++
		}
	}
	return maps.Equal(versions, expected)
}

func TestCaughtUpFeedHoldsStateThatExisted(t *testing.T) {
	const pageCount = 40
	for seed := range uint64(10) {
		m := newFeedModel(seed)
		m.org, m.idsPerPartition, m.maxWritesPerCall = splitOrg, 3, 1+int(seed%4)
		f := startFixture(t, &m.fakeNode)
		replayed, after, caughtUpCount := map[string]int64{}, "", 0
		for range pageCount {
			page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{After: after})
			require.NoError(t, err)
			for _, change := range page.Changes {
				replayed[change.ID] = change.Version
			}
			if after = page.Next; !page.CaughtUp {
				continue
			}
			caughtUpCount++
			m.runLocked(func() {
				for _, partition := range []byte("23") {
					isSelected := func(id string) bool { return id[0] == '1' || id[0] == partition }
					require.True(t, hasExistedTogether(m.writes, replayed, isSelected), "seed %d, partition %c: %v", seed, partition, replayed)
				}
			})
		}
		require.Greater(t, caughtUpCount, pageCount/2, "seed %d", seed)
	}
}

func TestNoLaterChangePrecedesLatest(t *testing.T) {
	m := newFeedModel(1)
	f := startFixture(t, &m.fakeNode)
	for i := range 40 {
		m.runLocked(func() { m.clocks[1+i%partitionCount] += 1000 })
		page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{Limit: []int{1, 1000}[i%2]})
		require.NoError(t, err)
		m.runLocked(func() { m.writeDocuments(1) })
		page, err = f.client.ReadChanges(t.Context(), client.ChangesRequest{After: page.Latest})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
	}
}

func TestSlowFirstReadStillAdvancesFeed(t *testing.T) {
	m := newFeedModel(1)
	m.writeDocuments(1)
	m.clocks[m.writes[0][0]-'0'] += 10
	delay := pageTimeout
	m.onReadChanges = func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		time.Sleep(delay)
		delay = 0
		return m.answerRead(request)
	}
	page, err := startFixture(t, &m.fakeNode).client.ReadChanges(t.Context(), client.ChangesRequest{})
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
}

func TestFeedRefusesPositionOfAnotherHistory(t *testing.T) {
	m := newFeedModel(1)
	f := startFixture(t, &m.fakeNode)
	future := keyspace.Position{Timestamp: keyspace.Timestamp(time.Now().Add(time.Hour).UnixNano()), Partition: math.MaxUint32}
	f.expectProblem(fmt.Sprint("GET /v1/changes?after=", future), nil, http.StatusBadRequest, "beyond the end of the feed")
	f.expectProblem(fmt.Sprintf("GET /v1/changes?after=%s.other", keyspace.Position{}), nil, http.StatusBadRequest, "another cluster")

	// One partition's clock was ahead. The others' next changes must follow the position too.
	m.runLocked(func() { m.clocks[partitionCount] = uint64(future.Timestamp) })
	page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{After: future.String()})
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(page.Next, "."+page.HistoryID), page.Next)
	m.runLocked(func() { m.writeDocuments(20) })
	page, err = f.client.ReadChanges(t.Context(), client.ChangesRequest{After: page.Next})
	require.NoError(t, err)
	require.Len(t, page.Changes, len(m.versions))
}

func TestFeedCatchesUpOverSlowLink(t *testing.T) {
	const latency = 200 * time.Millisecond
	m, readCount := newFeedModel(1), 0
	m.org = splitOrg
	m.onReadChanges = func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		m.holdsMemberships = true
		if readCount++; readCount == 1 {
			time.Sleep(latency)
		}
		if clock := &m.clocks[request.PartitionId]; request.WaitsForLastTimestamp && request.LastTimestamp < *clock+uint64(latency) {
			t.Errorf("the instant is %s ahead, expected at least %s", time.Duration(request.LastTimestamp-*clock), latency)
		}
		m.writeDocuments(3)
		return m.answerRead(request)
	}
	page, err := startFixture(t, &m.fakeNode).client.ReadChanges(t.Context(), client.ChangesRequest{})
	require.NoError(t, err)
	require.True(t, page.CaughtUp)
	m.runLocked(func() { require.Greater(t, m.clocks[1], uint64(latency), "no instant was read") })
}

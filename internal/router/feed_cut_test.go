package router

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/feed"
)

// hasAccessExisted reports whether, after some prefix of writes, the documents of partition had their replayed
// versions, the denied membership too, and every replayed member was a member.
func hasAccessExisted(writes []*pb.Change, replayed map[string]int64, partition byte) bool {
	versions := map[string]int64{}
	for _, write := range writes {
		versions[write.Operation.Id] = 0
	}
	for index := 0; ; index++ {
		isMatch := true
		for id, version := range versions {
			if id[0] == partition || id == deniedMembershipID {
				isMatch = isMatch && replayed[id] == version
			} else if id[0] == '1' {
				isMatch = isMatch && replayed[id]%2 <= version%2
			}
		}
		if isMatch || index == len(writes) {
			return isMatch
		}
		versions[writes[index].Operation.Id]++
	}
}

func TestCaughtUpFeedGrantsOnlyAccessThatExisted(t *testing.T) {
	const pageCount = 40
	for seed := range uint64(14) {
		m := newFeedModel(seed)
		m.firstPartition += int(seed / 10) // From then on, no membership is written.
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
					require.True(t, hasAccessExisted(m.writes, replayed, partition), "seed %d, partition %c: %v", seed, partition, replayed)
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
	m.clocks[m.writes[0].Operation.Id[0]-'0'] += 10
	delay := feed.PageTimeout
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

// An hour passes on every clock between two calls, and memberships and documents change each time.
func TestFeedCatchesUpOverSlowLink(t *testing.T) {
	m := newFeedModel(1)
	m.org = splitOrg
	m.onReadChanges = func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		for id := range m.clocks {
			m.clocks[id] += uint64(time.Hour)
		}
		m.writeDocuments(10)
		reply, err := m.answerRead(request)
		reply.GroupFilter = nil
		return reply, err
	}
	f, after := startFixture(t, &m.fakeNode), ""
	for range 10 {
		page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{After: after})
		require.NoError(t, err)
		require.True(t, page.CaughtUp)
		after = page.Next
	}
}

func TestCutUsesGroupFilterOfEveryPartition(t *testing.T) {
	m := newFeedModel(1)
	m.org, m.maxWritesPerCall = splitOrg, 20
	var filters [][]byte
	m.onReadRevocations = func(request *pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error) {
		filters = request.GroupFilters
		return m.answerReadRevocations(request)
	}
	f := startFixture(t, &m.fakeNode)
	for range 5 {
		_, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{})
		require.NoError(t, err)
	}
	m.runLocked(func() { require.ElementsMatch(t, [][]byte{{1}, {2}, {3}}, filters) })
}

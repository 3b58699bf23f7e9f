package router

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// feedModel is the compacted logs of the partitions, with skewed clocks and frequent equal
// timestamps. Writes land between the router's calls.
type feedModel struct {
	fakeNode
	random *rand.Rand
	clocks [partitionCount + 1]uint64
	logs   [partitionCount + 1][]*pb.Change
	// dependentTimestamps has the timestamp of each partition's latest superseded write.
	dependentTimestamps [partitionCount + 1]uint64
	// firstPartition is the lowest one that is written.
	firstPartition int
	// versions holds the acknowledged version of each document.
	versions         map[string]int64
	maxWritesPerCall int
	appendCount      int
	// org has the documents. splitOrg also has the memberships, whose IDs are those of partition 1. Their even versions are removals.
	org string
	// writes includes the superseded ones.
	writes          []*pb.Change
	idsPerPartition int
}

func newFeedModel(seed uint64) *feedModel {
	m := &feedModel{random: rand.New(rand.NewPCG(seed, 0)), versions: map[string]int64{}, org: "o", idsPerPartition: 40, firstPartition: 1}
	m.onReadChanges, m.onReadRevocations = m.answerRead, m.answerReadRevocations
	m.onAppend = func(request *pb.AppendRequest) (*pb.AppendResponse, error) {
		m.writeDocuments(m.random.IntN(m.maxWritesPerCall + 1))
		m.appendCount++
		// The leader's wall clock is usually past the timestamp to close.
		m.clocks[request.PartitionId] = max(m.clocks[request.PartitionId], request.CloseTimestamp) + m.random.Uint64N(3)
		return &pb.AppendResponse{Timestamp: m.clocks[request.PartitionId]}, nil
	}
	return m
}

func (m *feedModel) writeDocuments(count int) {
	for range count {
		partition := max(m.firstPartition, 1+min(m.random.IntN(partitionCount), m.random.IntN(partitionCount)))
		id := fmt.Sprint(partition, "-", m.random.IntN(m.idsPerPartition))
		m.versions[id]++
		m.clocks[partition] += 1 + m.random.Uint64N(2)
		log := slices.DeleteFunc(m.logs[partition], func(change *pb.Change) bool {
			if change.Operation.Id == id {
				m.dependentTimestamps[partition] = max(m.dependentTimestamps[partition], change.Timestamp)
			}
			return change.Operation.Id == id
		})
		m.logs[partition] = append(log, &pb.Change{Timestamp: m.clocks[partition], Operation: &pb.Operation{Kind: kindDelete, Org: m.org, Id: id, Version: m.versions[id]}})
		if m.org == splitOrg && partition == 1 {
			m.logs[partition][len(log)].Operation.Principal = "user:ann"
		}
		m.writes = append(m.writes, m.logs[partition][len(log)])
	}
}

func (m *feedModel) answerRead(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	m.writeDocuments(m.random.IntN(m.maxWritesPerCall + 1))
	clock := m.clocks[request.PartitionId]
	reply := &pb.ReadChangesResponse{Range: getPartitionRange(request.PartitionId), Clock: clock, ScannedTimestamp: min(clock, request.LastTimestamp), GroupFilter: []byte{byte(request.PartitionId)}}
	reply.DependentTimestamp = m.dependentTimestamps[request.PartitionId]
	for _, change := range m.logs[request.PartitionId] {
		if change.Timestamp < request.FirstTimestamp || change.Timestamp > request.LastTimestamp {
			continue
		}
		if reply.Changes = append(reply.Changes, change); len(reply.Changes) == int(request.Limit) {
			reply.ScannedTimestamp = change.Timestamp
			break
		}
	}
	return reply, nil
}

// deniedMembershipID is in a group that documents of the last partition both allow and deny.
const deniedMembershipID = "1-0"

func (m *feedModel) answerReadRevocations(request *pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error) {
	m.writeDocuments(m.random.IntN(m.maxWritesPerCall + 1))
	reply := &pb.ReadRevocationsResponse{Range: getPartitionRange(request.PartitionId), IsSufficient: true}
	for _, change := range m.writes {
		if m.org != splitOrg || change.Operation.Id[0] != '1' || change.Timestamp <= request.AfterTimestamp {
			continue
		}
		if reply.HasChanged = true; change.Operation.Version%2 == 0 {
			reply.Revocations = append(reply.Revocations, change)
		}
		if change.Operation.Id == deniedMembershipID && slices.Contains(slices.Concat(request.GroupFilters...), partitionCount) {
			reply.IsSufficient = false
		}
	}
	return reply, nil
}

func TestFeedMissesNothing(t *testing.T) {
	for seed := range uint64(10) {
		m := newFeedModel(seed)
		m.writeDocuments(300)
		m.maxWritesPerCall = 2
		f := startFixture(t, &m.fakeNode)
		seen, isProvisional, after, caughtUpCount := map[string]int64{}, map[string]bool{}, "", 0
		readPage := func(limit int) *client.ChangesResponse {
			var acknowledged map[string]int64
			m.runLocked(func() { acknowledged = maps.Clone(m.versions) })
			page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{After: after, Limit: limit})
			require.NoError(t, err)
			lastPosition := after
			for _, change := range page.Changes {
				isRepeated := change.Version == seen[change.ID] && isProvisional[change.ID]
				if change.Position <= lastPosition || change.Version <= seen[change.ID] && !isRepeated {
					t.Fatalf("seed %d: change %+v follows position %s and version %d", seed, change, lastPosition, seen[change.ID])
				}
				lastPosition, seen[change.ID], isProvisional[change.ID] = change.Position, change.Version, len(change.Position) > len(keyspace.Position{}.String())
				if isProvisional[change.ID] && (!page.CaughtUp || change.Version <= acknowledged[change.ID]) {
					t.Fatalf("seed %d: change %+v has a provisional position, expected that only for concurrent writes", seed, change)
				}
			}
			if page.Next < lastPosition || len(page.Changes) > limit {
				t.Fatalf("seed %d: page has %d changes and next %s after %s", seed, len(page.Changes), page.Next, after)
			}
			if page.Latest < page.Next {
				t.Fatalf("seed %d: latest is %q, expected at least %s", seed, page.Latest, page.Next)
			}
			after = page.Next
			for id, version := range acknowledged {
				if page.CaughtUp && seen[id] < version {
					t.Fatalf("seed %d: caught up with %s at version %d, expected %d", seed, id, seen[id], version)
				}
			}
			return page
		}
		for i := range 60 {
			if readPage([]int{1, 7, 50}[i%3]).CaughtUp {
				caughtUpCount++
			}
		}
		m.runLocked(func() { m.maxWritesPerCall = 0 })
		if !readPage(1000).CaughtUp || caughtUpCount == 0 {
			t.Errorf("seed %d: the feed caught up %d times under writes, or not after them", seed, caughtUpCount)
		}
		m.runLocked(func() { m.appendCount = 0 })
		for range 3 {
			if page := readPage(10); !page.CaughtUp || len(page.Changes) > 0 {
				t.Errorf("seed %d: idle page = %+v", seed, page)
			}
		}
		m.runLocked(func() {
			if m.appendCount != 0 {
				t.Errorf("seed %d: polling an idle cluster appended %d records", seed, m.appendCount)
			}
		})
	}
}

package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestOversizedPageIsRefusedBeforeItIsBuilt(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r, put := n.loadParent(1), storetest.NewPut(splitOrg, "long", 1, "", nil)
	put.Content = document.EncodeContent(make([]byte, 1<<20), nil, nil)
	written := n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{put}}).writes[0]
	references := slices.Repeat([]*pb.TextReference{{DocumentHash: keyspace.HashName("long"), Timestamp: written.Timestamp}}, 61)
	// A read of the last text would fail with another code.
	_, err := n.newQueryServer().FetchTexts(t.Context(), &pb.FetchTextsRequest{
		Partitions: []*pb.TextRead{{PartitionId: 1, References: append(references, &pb.TextReference{Timestamp: 1})}},
		Search:     &pb.SearchRequest{Org: splitOrg, GenerationId: 1},
	})
	if !apierror.HasCode(err, apierror.TooLarge) {
		t.Errorf("error = %v, expected too_large", err)
	}
}

// The same partition stands for each of the partitions of a call, which exceed the node's queue many times.
func TestCallOnManyPartitionsIsNotRefused(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	n.loadParent(30)
	collected := n.collectParentStatistics()
	reply, err := n.newQueryServer().Score(t.Context(), &pb.ScoreRequest{
		Partitions: slices.Repeat([]*pb.PartitionRead{{PartitionId: 1}}, 20_000), Principals: collected.Principals, MinScore: new(0.0),
		Search: &pb.SearchRequest{Org: splitOrg, Query: "ticket", Statistics: collected.Statistics, GenerationId: 1, Limit: 2},
	})
	require.NoError(t, err)
	for i, answer := range reply.Answers {
		if len(answer.Hits) != 2 || answer.MinScore > answer.Hits[1].Score {
			t.Fatalf("answer %d = %v, expected the 2 hits that tie with those of every other", i, answer)
		}
	}
	if last := reply.Answers[len(reply.Answers)-1]; last.MinScore != last.Hits[1].Score {
		t.Errorf("the last partition had MinScore=%g, expected the page's last score %g", last.MinScore, last.Hits[1].Score)
	}
}

// slowSource makes each search take 200 ms in its slot, before it reads its texts.
type slowSource struct{ query.Source }

type slowReplica struct{ query.Replica }

func (s slowSource) ReadReplicas(ctx context.Context, reads []*pb.PartitionRead, timings []*pb.PartitionTimings, read func([]query.Replica) error) error {
	return s.Source.ReadReplicas(ctx, reads, timings, func(replicas []query.Replica) error { return read([]query.Replica{slowReplica{replicas[0]}}) })
}

func (r slowReplica) AddDependency(timestamp keyspace.Timestamp) {
	time.Sleep(200 * time.Millisecond)
	r.Replica.AddDependency(timestamp)
}

func TestOnlyAHedgeOfALongSearchExpires(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	n.loadParent(10)
	server := query.NewServer(query.Config{Source: slowSource{n}, Store: n.store, Limiter: query.NewLimiter(2, isNeverPaging), Metrics: query.NewMetrics(nil)})
	request := &pb.SearchRequest{PartitionId: 1, Org: splitOrg, User: "u", Query: "ticket", Limit: 10, Snippets: true}
	reply, err := server.Search(t.Context(), request)
	if require.NoError(t, err); len(reply.Hits) != 10 || reply.Hits[9].Text.Snippet != "ticket 9" {
		t.Errorf("hits = %v, expected 10 with their snippets", reply.Hits)
	}
	request.IsHedge = true
	if _, err := server.Search(t.Context(), request); !apierror.HasCode(err, apierror.HedgeExpired) {
		t.Errorf("error = %v, expected hedge_expired", err)
	}
}

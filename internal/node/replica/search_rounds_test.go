package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// scoreReads scores the query "ticket" with a total and the attribute "notes".
func (n splitNode) scoreReads(reads ...*pb.PartitionRead) []*pb.SearchResponse {
	collected := n.collectParentStatistics()
	search := &pb.SearchRequest{Org: splitOrg, Query: "ticket", GenerationId: 1, Limit: 100, CountTotal: true, Attributes: []string{"notes"}}
	search.Statistics = collected.Statistics
	reply, err := n.newQueryServer().Score(n.Context(), &pb.ScoreRequest{Partitions: reads, Principals: collected.Principals, Search: search})
	require.NoError(n, err)
	return reply.Answers
}

func (n splitNode) fetchText(hit *pb.Hit, generationID uint64) *pb.HitText {
	reply, err := n.newQueryServer().FetchTexts(n.Context(), &pb.FetchTextsRequest{
		Partitions: []*pb.TextRead{{PartitionId: 1, References: []*pb.TextReference{hit.Reference}}},
		Search:     &pb.SearchRequest{Org: splitOrg, GenerationId: generationID, Snippets: true, Attributes: []string{"notes"}},
	})
	require.NoError(n, err)
	return reply.Answers[0].Texts[0]
}

// FetchTexts passes no barrier, so the replica may not have applied the record that made the generation ready.
func TestTextsNeedNoReadyGeneration(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	configuration := r.state.Load().configuration.CloneVT()
	configuration.Generations = append(configuration.Generations, &pb.Generation{Id: 2, Scheme: []byte(analysis.InitialSchemeJSON)})
	configuration.Revision++
	n.applyRecord(r, &pb.Record{Configuration: configuration})
	require.Equal(t, "ticket 0", n.fetchText(searchInTwoRounds(n, n).Hits[0], 2).Snippet)
}

func TestScoringOmitsDocumentsWrittenAfterTheBound(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	written := n.applyRecord(n.loadParent(3), &pb.Record{Operations: []*pb.Operation{newACLWrite("0", 2, "user:u")}}).writes[0].Timestamp
	answers := n.scoreReads(&pb.PartitionRead{PartitionId: 1}, &pb.PartitionRead{PartitionId: 1, MaxWriteTimestamp: written - 1})
	for i, answer := range answers {
		require.Len(t, answer.Hits, 3-i)
		require.EqualValues(t, 3-i, answer.Total)
		require.Equal(t, i == 1, answer.OmitsRecentWrites)
		require.Equal(t, i == 1, answer.CountTimestamp < written)
	}
}

// The same partition stands for each of the partitions of a call, whose candidates have over 60 MiB of attributes.
func TestAttributesBeyondTheBudgetComeWithTheTexts(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r, record := n.loadParent(0), &pb.Record{}
	attributes, err := attribute.Encode([]byte(`{"notes":"` + strings.Repeat("x", 60_000) + `"}`))
	require.NoError(t, err)
	for _, id := range "abcdefghijk" {
		put := storetest.NewPut(splitOrg, string(id), 1, "", &pb.ACL{Version: 1, Allow: []string{"everyone"}})
		put.Content = document.EncodeContent(nil, []byte("ticket"), attributes)
		record.Operations = append(record.Operations, put)
	}
	n.applyRecord(r, record)
	n.countIndexedDocuments(r)
	hit := n.scoreReads(slices.Repeat([]*pb.PartitionRead{{PartitionId: 1}}, 100)...)[0].Hits[1]
	require.Empty(t, hit.Attributes)
	require.Equal(t, attributes, n.fetchText(hit, 1).Attributes)

	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{newACLWrite(hit.Id, 2)}})
	text := n.fetchText(hit, 1)
	require.True(t, text.IsSuperseded)
	require.Empty(t, text.Attributes)
}

func TestScoringReturnsProbableTextsAndResolvesTheUserOnlyBehindABarrier(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(20)
	collected := n.collectParentStatistics()
	joined := n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewMembership(splitOrg, "staff", "user:u", 1, true)}}).writes[0].Timestamp
	for _, test := range []struct {
		pagePartitionCount uint32
		token              uint64
		expectedTextCount  int
		expectedTimestamp  *uint64
	}{{0, 0, 0, &joined}, {1, collected.Timestamp, 10, nil}, {4, 0, 5, &joined}} {
		reply, err := n.newQueryServer().Score(t.Context(), &pb.ScoreRequest{
			Partitions: []*pb.PartitionRead{{PartitionId: 1, MinTimestamp: test.token}}, Principals: collected.Principals, PagePartitionCount: test.pagePartitionCount,
			Search: &pb.SearchRequest{Org: splitOrg, User: "u", Query: "ticket", Statistics: collected.Statistics, GenerationId: 1, Limit: 10, Snippets: true},
		})
		require.NoError(t, err)
		require.Equal(t, test.expectedTimestamp, reply.Answers[0].MembershipTimestamp)
		require.Len(t, reply.Answers[0].Hits, 10)
		for i, hit := range reply.Answers[0].Hits {
			require.Equal(t, i < test.expectedTextCount, n.fetchText(hit, 1).Snippet == hit.Text.GetSnippet(), "hit %d of %+v", i, test)
		}
	}
}

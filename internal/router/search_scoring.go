package router

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/dispatch"
	"github.com/genswitch/genswitch/internal/pb"
)

// A query during each of whose scoring rounds both the user's memberships and some ACL change
// settles for a stale answer after this many rounds and this much time.
const (
	minExactRounds      = 4
	exactScoringTimeout = 500 * time.Millisecond
)

// hitState identifies the values of a document's two registers. Timestamps never repeat, so a state
// that is seen twice held at every instant in between. Versions do not prove that: a repair lowers one.
type hitState struct {
	id             string
	writeTimestamp uint64
}

// roundHistory is what the earlier scoring rounds of a query saw.
type roundHistory struct {
	hits map[hitState]bool
	// replies are those of the last round.
	replies []*pb.SearchResponse
}

// addRound compares a round with the earlier ones. Its principals were resolved after those and
// before it. isSafe means that the user could read every hit at that instant. isComplete means that
// no ACL has changed since, so no document is missing because old memberships met its new ACL.
func (h *roundHistory) addRound(replies []*pb.SearchResponse, hits []*pb.Hit) (isSafe, isComplete bool) {
	if h.hits == nil {
		h.hits = map[hitState]bool{}
	}
	isSafe, isComplete = true, h.replies != nil
	for _, hit := range hits {
		isSafe = isSafe && h.hits[hitState{hit.Id, hit.WriteTimestamp}]
	}
	for i, reply := range replies {
		isComplete = isComplete && reply.AclRevision <= h.replies[i].Revision
		for _, hit := range reply.Hits {
			h.hits[hitState{hit.Id, hit.WriteTimestamp}] = true
		}
	}
	h.replies = replies
	return isSafe, isComplete
}

// scoreWithStableMemberships scores with the generation, the statistics and the principals of
// first. Old memberships must not meet new content, so it repeats the round until either the user's
// memberships or the documents did not change during it.
func (d *distributedSearch) scoreWithStableMemberships(ctx context.Context, first *pb.SearchResponse) (*pb.SearchResponse, error) {
	request := d.query.CloneVT()
	request.User, request.Principals, request.DeferTexts = "", first.Principals, true
	request.GenerationId, request.Statistics = first.GenerationId, first.Statistics
	var history roundHistory
	for round, start := 1, time.Now(); ; round++ {
		replies, err := d.searchPartitions(ctx, d.partitions, request)
		if err != nil {
			return nil, err
		}
		merged := mergeReplies(replies, int(request.Limit))
		merged.Statistics, merged.Stale = first.Statistics, merged.Stale || first.Stale
		// The texts are fetched while the memberships are confirmed, which seldom fails.
		fetches, fetchContext := errgroup.WithContext(ctx)
		d.startFetches(fetchContext, fetches, replies, merged)
		principals, err := d.resolveUser(fetchContext)
		if err := cmp.Or(fetches.Wait(), err); err != nil {
			return nil, err
		}
		if principals.MembershipTimestamp == request.Principals.GetMembershipTimestamp() {
			return merged, nil
		}
		isSafe, isComplete := history.addRound(replies, merged.Hits)
		// The history covers only the hits, and a total also counts other documents.
		if isSafe && !request.CountTotal && (isComplete || round >= minExactRounds && time.Since(start) > exactScoringTimeout) {
			merged.Stale = merged.Stale || !isComplete
			return merged, nil
		}
		request.Principals = principals
	}
}

// startFetches fills in the titles and snippets of merged's hits, with one call to each partition that has some.
func (d *distributedSearch) startFetches(ctx context.Context, fetches *errgroup.Group, replies []*pb.SearchResponse, merged *pb.SearchResponse) {
	for i, reply := range replies {
		// A reply is in page order too, so its share of the page is a prefix.
		count := 0
		for count < len(reply.Hits) && compareHits(reply.Hits[count], merged.Hits[len(merged.Hits)-1]) <= 0 {
			count++
		}
		if count > 0 {
			fetches.Go(func() error { return d.fetchTexts(ctx, i, merged.GenerationId, reply.Hits[:count]) })
		}
	}
}

func (d *distributedSearch) fetchTexts(ctx context.Context, partitionIndex int, generationID uint64, hits []*pb.Hit) error {
	id := d.partitions[partitionIndex].ID
	request := &pb.FetchTextsRequest{PartitionId: uint32(id), Org: d.query.Org, GenerationId: generationID, Query: d.query.Query, Snippets: d.query.Snippets}
	for _, hit := range hits {
		request.Texts = append(request.Texts, hit.Text)
	}
	reply, err := dispatch.CallAnyReplica(ctx, d.server.dispatcher, id, func(ctx context.Context, client pb.DataClient) (*pb.FetchTextsResponse, error) {
		return client.FetchTexts(ctx, request)
	})
	if err != nil {
		return err
	}
	if len(reply.Hits) != len(hits) {
		return apierror.New(apierror.Unavailable, "partition %d returned %d texts, expected %d", id, len(reply.Hits), len(hits))
	}
	for i, fetched := range reply.Hits {
		hits[i].Title, hits[i].Snippet, hits[i].Highlights = fetched.Title, fetched.Snippet, fetched.Highlights
	}
	return nil
}

func compareHits(left, right *pb.Hit) int {
	if len(left.SortKey) > 0 {
		return cmp.Or(bytes.Compare(left.SortKey, right.SortKey), strings.Compare(left.Id, right.Id))
	}
	if left.Score != right.Score {
		return cmp.Compare(right.Score, left.Score)
	}
	return strings.Compare(left.Id, right.Id)
}

func mergeReplies(replies []*pb.SearchResponse, limit int) *pb.SearchResponse {
	merged := &pb.SearchResponse{GenerationId: replies[0].GenerationId, GenerationName: replies[0].GenerationName}
	for _, reply := range replies {
		merged.Hits = append(merged.Hits, reply.Hits...)
		merged.Stale = merged.Stale || reply.Stale
		merged.HasMore = merged.HasMore || reply.HasMore
		merged.Total += reply.Total
	}
	slices.SortFunc(merged.Hits, compareHits)
	if len(merged.Hits) > limit {
		merged.Hits, merged.HasMore = merged.Hits[:limit], true
	}
	return merged
}

package router

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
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
	// timestamps are the log positions of the last round's replies.
	timestamps []uint64
}

// addRound compares a round with the earlier ones. Its principals were resolved after those and
// before it. isSafe means that the user could read every hit at that instant. isComplete means that
// no ACL has changed since, so no document is missing because old memberships met its new ACL.
func (h *roundHistory) addRound(parts []*searchPart, hits []*pb.Hit) (isSafe, isComplete bool) {
	if h.hits == nil {
		h.hits = map[hitState]bool{}
	}
	isSafe, isComplete = true, h.timestamps != nil
	for _, hit := range hits {
		isSafe = isSafe && h.hits[hitState{hit.Id, hit.WriteTimestamp}]
	}
	timestamps := make([]uint64, len(parts))
	for i, part := range parts {
		isComplete, timestamps[i] = isComplete && part.reply.AclTimestamp <= h.timestamps[i], part.minTimestamp
		for _, hit := range part.reply.Hits {
			h.hits[hitState{hit.Id, hit.WriteTimestamp}] = true
		}
	}
	h.timestamps = timestamps
	return isSafe, isComplete
}

// scoreWithStableMemberships scores with the generation, the statistics and the principals of
// first. Old memberships must not meet new content, so it repeats the round until either the user's
// memberships or the documents did not change during it.
func (d *distributedSearch) scoreWithStableMemberships(ctx context.Context, first *pb.SearchResponse) (*pb.SearchResponse, error) {
	principals := first.Principals
	var history roundHistory
	for round, start := 1, time.Now(); ; round++ {
		request := d.query.CloneVT()
		request.User, request.Principals, request.DeferTexts = "", principals, true
		request.GenerationId, request.Statistics = first.GenerationId, first.Statistics
		// For a partition without a match, the reply with its statistics is the reply of this round.
		parts := slices.DeleteFunc(slices.Clone(d.parts), func(part *searchPart) bool { return part.reply.GetHasNoMatch() })
		if err := d.scoreParts(ctx, parts, request); err != nil {
			return nil, err
		}
		replies := listReplies(d.parts)
		merged := mergeReplies(replies, int(request.Limit))
		merged.Statistics, merged.Stale = first.Statistics, merged.Stale || first.Stale
		// The texts are fetched while the memberships are confirmed, which seldom fails.
		fetch, fetchContext := errgroup.WithContext(ctx)
		fetch.Go(func() error { return d.fetchTexts(fetchContext, merged) })
		var err error
		principals, err = d.resolveUser(fetchContext)
		if err := cmp.Or(fetch.Wait(), err); err != nil {
			return nil, err
		}
		if principals.MembershipTimestamp == request.Principals.GetMembershipTimestamp() {
			return merged, nil
		}
		isSafe, isComplete := history.addRound(d.parts, merged.Hits)
		// The history covers only the hits, and a total also counts other documents.
		if isSafe && !request.CountTotal && (isComplete || round >= minExactRounds && time.Since(start) > exactScoringTimeout) {
			merged.Stale = merged.Stale || !isComplete
			return merged, nil
		}
		d.requireBarriers()
	}
}

// fetchTexts fills in the titles and snippets of merged's hits, with one call to each node that found some.
func (d *distributedSearch) fetchTexts(ctx context.Context, merged *pb.SearchResponse) error {
	var parts []*searchPart
	var partitions []*pb.PartitionTexts
	for _, part := range d.parts {
		// A reply is in page order too, so its share of the page is a prefix.
		var texts []*pb.TextReference
		for _, hit := range part.reply.Hits {
			if compareHits(hit, merged.Hits[len(merged.Hits)-1]) > 0 {
				break
			}
			texts = append(texts, hit.Text)
		}
		if len(texts) > 0 {
			parts, partitions = append(parts, part), append(partitions, &pb.PartitionTexts{PartitionId: uint32(part.partition.ID), Texts: texts})
		}
	}
	generationID := merged.GenerationId
	replies, err := dispatch.CallReplicas(ctx, d.server.dispatcher, listTargets(parts), nil,
		func(ctx context.Context, client pb.DataClient, indexes []int) (batch dispatch.Batch[[]*pb.Hit], err error) {
			request := &pb.FetchTextsRequest{Org: d.query.Org, GenerationId: generationID, Query: d.query.Query, Snippets: d.query.Snippets}
			for _, index := range indexes {
				request.Partitions = append(request.Partitions, partitions[index])
			}
			reply, err := client.FetchTexts(ctx, request)
			if err != nil {
				return batch, err
			}
			for _, partition := range request.Partitions {
				if len(reply.Hits) < len(partition.Texts) {
					return batch, apierror.New(apierror.Unavailable, "partition %d returned %d texts, expected %d", partition.PartitionId, len(reply.Hits), len(partition.Texts))
				}
				batch.Replies, reply.Hits = append(batch.Replies, reply.Hits[:len(partition.Texts)]), reply.Hits[len(partition.Texts):]
			}
			return batch, nil
		})
	if err != nil {
		return err
	}
	for i, part := range parts {
		for j, fetched := range replies[i] {
			hit := part.reply.Hits[j]
			hit.Title, hit.Snippet, hit.Highlights = fetched.Title, fetched.Snippet, fetched.Highlights
		}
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

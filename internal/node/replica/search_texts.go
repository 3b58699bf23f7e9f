package replica

import (
	"context"
	"errors"
	"sync"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// maxPooledExcerptBytes exceeds the frames that a snippet usually needs.
const maxPooledExcerptBytes = 128 << 10

var excerptPool = sync.Pool{New: func() any { return new([]byte) }}

// FetchTexts implements pb.DataServer.
func (s *Service) FetchTexts(ctx context.Context, request *pb.FetchTextsRequest) (*pb.FetchTextsResponse, error) {
	response := &pb.FetchTextsResponse{}
	for _, partition := range request.Partitions {
		fetched, err := s.fetchPartitionTexts(ctx, request, partition)
		if err != nil {
			return nil, err
		}
		response.Hits = append(response.Hits, fetched.Hits...)
	}
	return response, nil
}

// fetchPartitionTexts needs the read barrier only if this replica lacks a text, since none ever changes.
func (s *Service) fetchPartitionTexts(ctx context.Context, request *pb.FetchTextsRequest, partition *pb.PartitionTexts) (*pb.FetchTextsResponse, error) {
	fetch := func(r *replica, current *state) (*pb.FetchTextsResponse, error) {
		g, err := current.selectGeneration(&pb.SearchRequest{Org: request.Org, GenerationId: request.GenerationId})
		if err != nil {
			return nil, err
		}
		release, err := s.limiter.acquireSlot(ctx, request.Org, s.config.Pressure.IsPaging())
		if err != nil {
			return nil, err
		}
		defer release()
		var query *search.Query
		if request.Snippets {
			query = search.ParseQuery(g.Scheme, request.Query, false)
		}
		hits := make([]*pb.Hit, len(partition.Texts))
		for i, text := range partition.Texts {
			hits[i] = &pb.Hit{Text: text}
			if err := current.checkKey(getTextKey(request.Org, text).Key); err != nil {
				return nil, err
			}
		}
		if err = fillTexts(ctx, s.store, request.Org, query, hits); errors.Is(err, store.ErrTextNotFound) {
			err = apierror.New(apierror.ReplicaNotReady, "partition %d: %v", r.id, err)
		}
		return &pb.FetchTextsResponse{Hits: hits}, err
	}
	response, err := serveRequest(s, partition.PartitionId, func(r *replica, _ *changelog.Group) (*pb.FetchTextsResponse, error) {
		return readWithinRange(r, func(current *state) (*pb.FetchTextsResponse, error) { return fetch(r, current) })
	})
	if apierror.HasCode(err, apierror.ReplicaNotReady) || apierror.HasCode(err, apierror.GenerationNotReady) {
		return serveRead(ctx, s, partition.PartitionId, fetch)
	}
	return response, err
}

func getTextKey(org string, text *pb.TextReference) store.TextKey {
	return store.TextKey{
		Key:       keyspace.Key{OrgHash: keyspace.HashName(org), DocumentHash: text.GetDocumentHash()},
		Timestamp: keyspace.Timestamp(text.GetTimestamp()),
	}
}

// fillTexts replaces the text reference of each hit by its title and, unless query is nil, its
// snippet.
func fillTexts(ctx context.Context, texts *store.Store, org string, query *search.Query, hits []*pb.Hit) error {
	buffer := excerptPool.Get().(*[]byte)
	defer func() {
		if cap(*buffer) <= maxPooledExcerptBytes {
			excerptPool.Put(buffer)
		}
	}()
	for _, hit := range hits {
		err := texts.ReadHitText(getTextKey(org, hit.Text), func(_, text []byte) error { return fillText(hit, text, query, buffer) })
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		hit.Text = nil
	}
	return nil
}

func fillText(hit *pb.Hit, text []byte, query *search.Query, buffer *[]byte) error {
	title, compressedBody, err := document.DecodeTitle(text)
	if hit.Title = string(title); err != nil || query == nil {
		return err
	}
	match := search.Hit{ChunkStart: hit.Text.GetMatchStart(), ChunkEnd: hit.Text.GetMatchEnd()}
	start, end := match.GetExcerptRange()
	if query.NeedsWholeBody() {
		start, end = 0, document.MaxTextBytes
	}
	if *buffer, start, err = document.DecodeExcerpt(compressedBody, start, end, (*buffer)[:0]); err != nil {
		return err
	}
	var highlights [][2]int
	hit.Snippet, highlights = query.BuildSnippet(match, *buffer, start)
	hit.Highlights = make([]uint32, 0, 2*len(highlights))
	for _, highlight := range highlights {
		hit.Highlights = append(hit.Highlights, uint32(highlight[0]), uint32(highlight[1]))
	}
	return nil
}

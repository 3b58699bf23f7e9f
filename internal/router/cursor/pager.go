package cursor

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// maxPagedGroups limits the groups of earlier pages, each of which takes 11 characters of a cursor.
const maxPagedGroups = 10_000

// Pager connects the pages of a search.
type Pager struct {
	Codec        Codec
	Routing      *routing.Table
	GetClusterID func() uint64
}

// FormatNextCursor returns the cursor of the page after reply, or "" if reply is the last one.
func (p *Pager) FormatNextCursor(query *pb.SearchRequest, reply *pb.SearchResponse, isGenerationNamed bool) (string, error) {
	if !reply.HasMore || len(reply.Hits) == 0 {
		return "", nil
	}
	last := reply.Hits[len(reply.Hits)-1]
	after := &pb.SearchAfter{Score: last.Score, Id: last.Id, SortKey: last.SortKey, Groups: listPagedGroups(query, reply.Hits)}
	origin := Origin{p.GetClusterID(), isGenerationNamed, p.getSnapshotTimestamp(reply.GenerationId)}
	next := Position{origin, reply.GenerationId, cmp.Or(query.Statistics, reply.Statistics), after, query.FilterTime, query.QueryVersion}
	return p.Codec.EncodeCursor(query.Org, formatCursorScope(query), next)
}

// listPagedGroups returns the sorted groups of hits and of the pages before them.
func listPagedGroups(query *pb.SearchRequest, hits []*pb.Hit) []uint64 {
	groups := slices.Clone(query.After.GetGroups())
	for _, hit := range hits {
		if hit.Group != 0 {
			groups = append(groups, hit.Group)
		} else if query.GroupBy != "" {
			groups = append(groups, attribute.HashSingleGroup([]byte(hit.Id)))
		}
	}
	slices.Sort(groups)
	return groups
}

// ApplyCursor makes query continue at the cursor in text, unless that is empty. It reports whether this request or that of an
// earlier page named the generation.
func (p *Pager) ApplyCursor(ctx context.Context, query *pb.SearchRequest, text string) (isGenerationNamed bool, _ error) {
	if isGenerationNamed = query.GenerationName != ""; text == "" {
		return isGenerationNamed, nil
	}
	position, err := p.Codec.DecodeCursor(query.Org, formatCursorScope(query), text)
	if err != nil {
		return false, err
	}
	if len(position.After.GetGroups()) >= maxPagedGroups {
		return false, apierror.New(apierror.InvalidRequest, "cursor is past the first %d groups, which is the limit of group_by: use a narrower query or filter", maxPagedGroups)
	}
	current, err := p.Routing.WaitForMap(ctx)
	if err != nil {
		return false, err
	}
	if position.ClusterID != current.Encoded.ClusterId {
		return false, apierror.New(apierror.GenerationGone, "cursor is from another cluster, as before a restore: start again at the first page")
	}
	if actual := p.getSnapshotTimestamp(position.GenerationID); actual != position.SnapshotTimestamp && min(actual, position.SnapshotTimestamp) != 0 {
		return false, apierror.New(apierror.GenerationGone, "cursor is from a generation that the restored disks lack: start again at the first page")
	}
	if version.Version(position.QueryVersion) < version.Min {
		return false, apierror.New(apierror.GenerationGone, "cursor is from before an upgrade that changed the scores: start again at the first page")
	}
	query.GenerationId, query.Statistics, query.After = position.GenerationID, position.Statistics, position.After
	if query.QueryVersion = position.QueryVersion; query.FilterTime != 0 {
		query.FilterTime = cmp.Or(position.FilterTime, query.FilterTime)
	}
	return isGenerationNamed || position.IsGenerationNamed, nil
}

// findGeneration returns nil for a generation that the router's map lacks.
func (p *Pager) findGeneration(generationID uint64) *pb.Generation {
	for _, generation := range p.Routing.GetMap().Configuration.GetGenerations() {
		if generation.Id == generationID {
			return generation
		}
	}
	return nil
}

// getSnapshotTimestamp returns 0 for the first generation, and for one that the router's map lacks.
func (p *Pager) getSnapshotTimestamp(generationID uint64) uint64 {
	return p.findGeneration(generationID).GetSnapshotTimestamp()
}

// formatCursorScope returns what a cursor is valid for: the query text, the groups and the order. None
// contains a byte from 0xfd on.
func formatCursorScope(query *pb.SearchRequest) string {
	text := query.Query
	if query.IsPlain {
		text = "\xfe" + text
	}
	if query.GroupBy != "" {
		text += "\xfd" + query.GroupBy
	}
	for sort := query.Sort; sort != nil; sort = sort.Then {
		text += fmt.Sprintf("\xff%s\xff%t", sort.Attribute, sort.Descending)
	}
	return text
}

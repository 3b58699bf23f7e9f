// Package feed merges the changes of partitions into the pages of the change feed.
package feed

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/load/admission"
)

// Reader reads pages of the feed. It keeps no state between them, so any router can serve the next one.
type Reader struct {
	Cluster
	Watcher *clustermap.Watcher
	// CompleteErasure erases an organization in the partitions that a failed erasure did not reach.
	CompleteErasure func(ctx context.Context, org string) error
}

// Request has the query parameters of a page.
type Request struct {
	After, Org, Snapshot string
	// Shard is nil if the parameter is absent.
	Shard *string
	Limit int
}

// Change is the last write of a register.
type Change struct {
	Operation *pb.Operation
	Position  keyspace.FeedPosition
}

// Page has the fields of api.ChangesResponse.
type Page struct {
	Changes                           []Change
	Next, Latest, HistoryID, Snapshot string
	CaughtUp                          bool
}

// ReadPage charges ticket for the changes that it buffers.
func (r *Reader) ReadPage(ctx context.Context, request Request, ticket *admission.Ticket) (page Page, err error) {
	empty := pageBuilder{reader: r, ticket: ticket, org: request.Org, limit: request.Limit}
	after, afterHistoryID, hasHistoryID := strings.Cut(request.After, ".")
	if after != "" {
		position, err := keyspace.ParseFeedPosition(after)
		if err != nil {
			return page, apierror.New(apierror.InvalidRequest, "after: %v", err)
		}
		empty.next, empty.delivered = position.Complete, position
	}
	if err := empty.parseSnapshot(request.Snapshot); err != nil {
		return page, err
	}
	if empty.keys, err = request.getKeys(); err != nil {
		return page, err
	}
	ctx, cancel := context.WithTimeout(dispatch.WithLeaderlessDeadline(ctx, time.Now().Add(dispatch.CallTimeout)), requestTimeout)
	defer cancel()
	err = r.FollowSplits(ctx, empty.keys, func(current *clustermap.Map) (err error) {
		if historyID := current.FormatHistoryID(); hasHistoryID && afterHistoryID != historyID {
			return apierror.New(apierror.InvalidRequest, "after has the history_id %.40q, expected %s: it is from another cluster or from before a recovery; read from the beginning",
				afterHistoryID, historyID)
		}
		page, err = new(empty).buildPage(ctx, current)
		return err
	})
	return page, err
}

func (r Request) getKeys() (keyspace.Range, error) {
	switch {
	case r.Shard != nil && r.Org != "":
		return keyspace.Range{}, apierror.New(apierror.InvalidRequest, "shard and org exclude each other")
	case r.Shard != nil:
		return parseShard(*r.Shard)
	case r.Org != "":
		return keyspace.GetOrgRange(r.Org), nil
	}
	return keyspace.FullRange, nil
}

func (p *pageBuilder) buildPage(ctx context.Context, current *clustermap.Map) (Page, error) {
	caughtUp, err := p.fill(ctx, current)
	if err != nil {
		return Page{}, err
	}
	historyID := current.FormatHistoryID()
	page := Page{Changes: p.changes, Next: formatResumePosition(p.getResumePosition(), historyID), CaughtUp: caughtUp, HistoryID: historyID}
	if page.Latest = page.Next; !caughtUp {
		page.Snapshot = p.formatSnapshot()
		latest := keyspace.Position{Timestamp: keyspace.Timestamp(p.horizon), Partition: math.MaxUint32}
		page.Latest = max(page.Next, formatResumePosition(keyspace.FeedPosition{Complete: latest, Change: latest}, historyID))
	}
	return page, p.checkRecoveryNumbers(ctx, current)
}

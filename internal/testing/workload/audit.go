package workload

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// feedDocumentBudget bounds the documents that the audit reads through the feed.
	feedDocumentBudget = 50_000
	// changedReadBudget bounds the GETs of documents that traffic changed.
	changedReadBudget = 200_000
	// sampleReadCount is the number of GETs of documents that are drawn uniformly.
	sampleReadCount = 1000

	// The audit keeps auditReadsPerRouter requests in flight, within these limits. The upper one triples with several generators.
	auditReadsPerRouter                      = 4
	minAuditParallelism, maxAuditParallelism = 32, 128
	feedPageSize                             = 500
)

// Audit reads the final state back, so that the checker can find lost writes. It reads whole
// organizations, with ACLs and memberships, through the feed: all of them if the corpus has at most
// 50,000 documents, and otherwise a random selection of that size. It reads changed documents (up to
// 200,000) and a sample of all with GET. It retries until ctx ends.
// With several generators, each does so for its own organizations. The Go client chooses the routers, since some may be lost.
func (w *Workload) Audit(ctx context.Context) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(min(max(auditReadsPerRouter*len(w.routers), minAuditParallelism), maxAuditParallelism*min(w.events.shardCount, 3)))
	readers.Go(func() error {
		_, err := callFollowers[Empty](ctx, &w.followers, "Audit", Empty{})
		return err
	})
	events := w.events
	budget := feedDocumentBudget
	for _, index := range events.random.Perm(len(events.ownOrgs)) {
		if org := events.ownOrgs[index]; org.DocumentCount <= budget {
			budget -= org.DocumentCount
			readers.Go(func() error { return w.auditFeed(ctx, org) })
		}
	}
	for _, document := range slices.Sorted(maps.Keys(events.documents)) {
		if drawChance(events.random, changedReadBudget/float64(len(events.documents))) {
			readers.Go(func() error { return w.auditDocument(ctx, document) })
		}
	}
	for range min(sampleReadCount, events.getOwnDocumentCount()) {
		document := events.drawOrg().DrawDocument(events.random)
		readers.Go(func() error { return w.auditDocument(ctx, document) })
	}
	return readers.Wait()
}

func (w *Workload) auditDocument(ctx context.Context, document history.DocumentIndex) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return w.retryCall(ctx, fmt.Sprintf("audit document %d", document), func() history.Call {
		return w.readDocument(ctx, w.events.findOrg(document), document, "", anyRouter).Call
	})
}

func (w *Workload) auditFeed(ctx context.Context, org *orgLayout) error {
	feed := &history.Feed{Call: history.Call{Start: w.recorder.GetTime(), Outcome: history.OutcomeOK}, Org: org.Index}
	err := w.readFeedPages(ctx, client.ChangesRequest{Limit: feedPageSize, Org: org.Name}, func(page *client.ChangesResponse) {
		for i := range page.Changes {
			feed.Changes = append(feed.Changes, w.summarizeChange(org, &page.Changes[i]))
		}
	})
	if err != nil {
		return err
	}
	feed.End = w.recorder.GetTime()
	w.recorder.AddRecord(history.Record{Feed: feed})
	return nil
}

// readFeedPages calls onPage for each page from request.After until the feed has caught up.
func (w *Workload) readFeedPages(ctx context.Context, request client.ChangesRequest, onPage func(*client.ChangesResponse)) error {
	for page := new(client.ChangesResponse); !page.CaughtUp; request.After = page.Next {
		err := w.retryUntilDone(ctx, "read the feed of "+request.Org, client.IsTransient, func() error {
			call := history.Call{Router: anyRouter}
			return w.runAttempt(ctx, &call, attemptTimeout, func(ctx context.Context, router *client.Client) (err error) {
				page, err = router.ReadChanges(ctx, request)
				return err
			})
		})
		if err != nil {
			return err
		}
		onPage(page)
	}
	return nil
}

func (w *Workload) summarizeChange(org *orgLayout, o *client.Operation) history.Change {
	change := history.Change{Op: o.Op, Version: o.Version, Group: o.Group, Principal: o.Principal}
	if o.ID != "" {
		change.Document = w.findDocument(org.Index, o.ID)
	}
	switch o.Op {
	case client.OpPut:
		change.Content, change.ACL = summarizeContent(o.Title, o.Body, decodeAttributes(o.Attributes)), summarizeACL(o.ACL)
	case client.OpSetACL:
		change.Version, change.ACL = 0, &history.ACL{Version: o.Version, Allow: o.Allow, Deny: o.Deny}
	}
	return change
}

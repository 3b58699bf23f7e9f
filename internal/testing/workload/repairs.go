package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// listingQuery is a word of every document that Repairs writes.
	listingQuery = "ticket"
	listingLimit = 1000
	// listingAttribute is written only by attribute updates, with their version as its value.
	listingAttribute = "updated"

	repairInterval  = 50 * time.Millisecond
	listingInterval = 70 * time.Millisecond
)

// Repairs is the traffic of an administrator, in organizations outside the corpus: mistaken versions, repairs, repeated mistakes,
// awaited texts, backups, restores and erasures, among ordinary writes. Searches follow and overlap each call.
type Repairs struct {
	writers []*repairWriter
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
}

// StartRepairs starts that traffic in orgs, which must be unwritten. onError receives each refusal that no fault explains.
// The caller must call Stop before Close.
func (w *Workload) StartRepairs(ctx context.Context, seed uint64, orgs []string, onError func(error)) *Repairs {
	r := &Repairs{}
	ctx, r.cancel = context.WithCancel(ctx)
	for index, org := range orgs {
		writer := &repairWriter{Workload: w, org: org, random: rand.New(rand.NewPCG(seed, uint64(index))), registers: orgRegisters{}}
		r.writers = append(r.writers, writer)
		r.tasks.Go(func() {
			var err error
			for err == nil && ctxtime.TrySleep(ctx, repairInterval) {
				writer.mutex.Lock()
				err = writer.sendRandomCall(ctx)
				writer.mutex.Unlock()
			}
			if ctx.Err() == nil {
				onError(err)
			}
		})
		r.tasks.Go(func() {
			for number := 1; ctxtime.TrySleep(ctx, copyInterval); number++ {
				if err := writer.restoreCopy(ctx, fmt.Sprint(org, "-copy-", number)); err != nil && ctx.Err() == nil {
					onError(err)
				}
			}
		})
		r.tasks.Go(func() {
			for ctxtime.TrySleep(ctx, listingInterval) {
				w.listDocuments(ctx, org)
			}
		})
	}
	return r
}

// Stop returns once no call is in flight. It is idempotent.
func (r *Repairs) Stop() {
	r.cancel()
	r.tasks.Wait()
}

// ListDocuments searches each organization as each user, and records the answers.
func (r *Repairs) ListDocuments(ctx context.Context) {
	for _, writer := range r.writers {
		writer.listDocuments(ctx, writer.org)
	}
}

// SuspendWrites returns once no write is in flight. resume is idempotent.
func (r *Repairs) SuspendWrites() (resume func()) {
	for _, writer := range r.writers {
		writer.mutex.Lock()
	}
	return sync.OnceFunc(func() {
		for _, writer := range r.writers {
			writer.mutex.Unlock()
		}
	})
}

// RunDuringRepair calls during while the last write of each organization has discarded the ACL of a readable document.
// That removes state, so this is when a replica that loads its data is most likely to differ from the others.
func (r *Repairs) RunDuringRepair(ctx context.Context, during func() error) error {
	defer r.SuspendWrites()()
	for _, writer := range r.writers {
		if writer.isErased {
			continue
		}
		id := fmt.Sprint("closed-", writer.lastVersion)
		content, acl := client.Register{Kind: client.RegisterContent, ID: id}, client.Register{Kind: client.RegisterACL, ID: id}
		grant := writer.createWrite(acl, true)
		grant.Version, grant.Allow = grant.Version+stuckVersionOffset, []string{"everyone"}
		err := errors.Join(writer.sendLines(ctx, acl, grant), writer.sendLines(ctx, content, writer.createWrite(content, false)), writer.beginRepair(ctx, acl))
		if err != nil {
			return err
		}
	}
	return during()
}

// sendTransition repeats attempt until it is acknowledged, records it, and then searches org.
func (w *Workload) sendTransition(
	ctx context.Context, org, description string, expected map[string]history.ExpectedDocument, attempt attemptFunc,
) error {
	transition := &history.Transition{Org: org, Description: description, Documents: expected}
	start := w.GetTime()
	err := w.retryUntilDone(ctx, "send "+description, client.IsTransient, func() error {
		transition.Router = w.chooseRouter()
		err := w.runAttempt(ctx, &transition.Call, attemptTimeout, attempt)
		if transition.Outcome == history.OutcomeUnknown {
			transition.RetryCount++
		}
		return err
	})
	transition.Start = start
	w.recorder.AddRecord(history.Record{Transition: transition})
	w.listDocuments(ctx, org)
	return err
}

func (w *Workload) listDocuments(ctx context.Context, org string) {
	for index, user := range repairUsers {
		listing := &history.Listing{Call: history.Call{Router: w.chooseRouter()}, Org: org, User: user, Versions: map[string]int64{}}
		request := client.SearchRequest{Query: listingQuery, User: user, Limit: listingLimit}
		// Counts select another path of the query protocol, so the first user does without.
		if listing.ShowsAttribute = index > 0; listing.ShowsAttribute {
			request.Attributes, request.Facets, request.FacetLimit = []string{listingAttribute}, []string{listingAttribute}, listingLimit
		}
		w.runDataCall(ctx, &listing.Call, false, func(ctx context.Context, router *client.Client) error {
			response, err := router.Search(ctx, org, request)
			if err == nil {
				fillListing(listing, response)
			}
			return err
		})
		w.recorder.AddRecord(history.Record{Listing: listing})
	}
}

func fillListing(listing *history.Listing, response *client.SearchResponse) {
	listing.Stale, listing.Attributes, listing.FacetCounts = response.Stale, map[string]int64{}, map[int64]int{}
	for _, hit := range response.Hits {
		listing.Versions[hit.ID] = hit.Version
		if value, isPresent := hit.Attributes[listingAttribute]; isPresent {
			listing.Attributes[hit.ID] = parseListingAttribute(value)
		}
	}
	for _, counted := range response.Facets[listingAttribute].Values {
		listing.FacetCounts[parseListingAttribute(counted.Value)] += int(counted.Count)
	}
}

// parseListingAttribute returns -1, which the checker rejects, if value is no integer.
func parseListingAttribute(value any) int64 {
	parsed, err := strconv.ParseInt(fmt.Sprint(value), 10, 64)
	if err != nil {
		return -1
	}
	return parsed
}

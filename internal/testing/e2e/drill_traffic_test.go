package e2e

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const drillRequestInterval = 10 * time.Millisecond

// drillTraffic fails its test if the Go client, with its default settings, returns an error for a search or a write.
// Each write is followed by a search, which must show exactly the acknowledged state, or a part of it if it is stale.
type drillTraffic struct {
	*fixture
	orgs       []*organization
	roundCount atomic.Int64
	stopLoops  func()

	mutex                       sync.Mutex
	maxWriteTime, maxSearchTime time.Duration
}

func (f *fixture) startDrillTraffic(orgNames ...string) *drillTraffic {
	d := &drillTraffic{fixture: f}
	for _, name := range orgNames {
		d.orgs = append(d.orgs, f.newOrganization(name))
	}
	d.stopLoops = sync.OnceFunc(f.runLoops(len(d.orgs), func(index int, number int64) error {
		if err := d.runRound(d.orgs[index], int(number)); f.ctx.Err() == nil && !f.t.Failed() {
			assert.NoError(f.t, err)
		}
		d.roundCount.Add(1)
		ctxtime.TrySleep(f.ctx, drillRequestInterval)
		return nil
	}))
	f.t.Cleanup(d.stopLoops)
	return d
}

func (d *drillTraffic) runRound(org *organization, number int) error {
	// Every second write deletes or revokes the previous document, or replaces it. No later one can hide its loss.
	write := org.newPut(formatID(number / 2))
	if number%2 == 1 {
		write = org.newChange(number / 2)
	}
	startTime := time.Now()
	written, err := d.api.WriteBulk(d.ctx, []client.Operation{write})
	if err != nil {
		return err
	}
	org.recordOperations(write)
	writeTime := time.Since(startTime)
	response, err := d.api.Search(d.ctx, org.name, client.SearchRequest{Query: commonTerm, User: readerUser, Limit: maxPageSize, Snippets: new(false)})
	if err := errors.Join(written.Items[0].GetError(), err); err != nil {
		return err
	}
	d.mutex.Lock()
	d.maxWriteTime, d.maxSearchTime = max(d.maxWriteTime, writeTime), max(d.maxSearchTime, time.Since(startTime)-writeTime)
	d.mutex.Unlock()
	if index := slices.IndexFunc(response.Hits, func(hit client.Hit) bool { return org.revoked[hit.ID] || hit.Version != org.documents[hit.ID].Version }); index >= 0 {
		return fmt.Errorf("the hit %+v is revoked, deleted or outdated", response.Hits[index])
	} else if expectedCount := min(len(org.documents)-len(org.revoked), maxPageSize); !response.Stale && len(response.Hits) != expectedCount {
		return fmt.Errorf("%s has %d hits, expected %d", org.name, len(response.Hits), expectedCount)
	}
	return nil
}

func (d *drillTraffic) waitForRounds() {
	d.t.Helper()
	waitForCount(d.t, "rounds", d.roundCount.Load()+int64(5*len(d.orgs)), d.roundCount.Load)
	require.False(d.t, d.t.Failed(), "a request has failed")
}

// requireNoLoss stops the traffic, and reads every document that it has written.
func (d *drillTraffic) requireNoLoss(activeGeneration string) {
	d.waitForRounds()
	d.stopLoops()
	for _, org := range d.orgs {
		org.requireStoredDocuments()
		org.requireActiveAnswers(activeGeneration)
	}
	d.t.Logf("%d writes and as many searches; the slowest took %s and %s", d.roundCount.Load(), d.maxWriteTime.Round(time.Millisecond), d.maxSearchTime.Round(time.Millisecond))
}

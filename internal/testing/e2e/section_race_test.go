package e2e

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// writeNeedles puts documents whose notes have the word "needle". Everyone may read their other section.
func (o *organization) writeNeedles(count int) {
	o.writeRange(0, count, func(index int) client.Operation {
		put := o.newPut(fmt.Sprint("needle-", index))
		put.Body, put.Sections.Texts = "haystack", map[string]string{"notes": "a needle", "summary": "straw"}
		return put
	})
}

// newNotesACL lets only readers read the notes of one result of writeNeedles.
func (o *organization) newNotesACL(index int, readers ...string) client.Operation {
	write := o.newOperation(client.OpSetACL, fmt.Sprint("needle-", index))
	write.Allow, write.Sections.ACLs = []string{"everyone"}, map[string]client.SectionACL{"notes": {Allow: readers}, "summary": {Allow: []string{"everyone"}}}
	return write
}

// checkNeedles searches once. A step count is odd while its document's ACL is being written, and 2 modulo 4 while its notes are readable.
func (o *organization) checkNeedles(request client.SearchRequest, stepCounts []atomic.Int64) error {
	before := make([]int64, len(stepCounts))
	for i := range before {
		before[i] = stepCounts[i].Load()
	}
	page, err := callUntilAnswered(o.ctx, func() (*client.SearchResponse, error) { return o.api.Search(o.ctx, o.name, request) })
	for i := 0; i < len(before) && err == nil; i++ {
		if before[i]%2 == 1 || stepCounts[i].Load() != before[i] {
			continue
		}
		isHit := slices.ContainsFunc(page.Hits, func(hit client.Hit) bool { return hit.ID == fmt.Sprint("needle-", i) })
		if isExpected := (before[i]%4 == 2) == (request.Query != "haystack -needle"); isHit != isExpected && (isHit || !page.Stale) {
			err = fmt.Errorf("%+v in %s: needle-%d is a hit: %t, expected %t after %d steps", request, o.name, i, isHit, isExpected, before[i])
		}
	}
	return err
}

func TestSectionListsHoldFromTheNextQueryInEachGeneration(t *testing.T) {
	const needleCount, writeCount = 8, 120
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, SplitOrgs: map[string]int{"split": 3}, PartitionCount: 1, NodeArguments: tableArguments})
	organizations := []*organization{f.newOrganization("whole"), f.newOrganization("split")}
	for _, o := range organizations {
		o.loadDocuments(300)
		o.writeNeedles(needleCount)
	}
	f.buildNewGeneration()
	var requests []client.SearchRequest
	for _, generation := range []string{oldGeneration, newGeneration} {
		for _, request := range []client.SearchRequest{{Query: "needle"}, {Query: "haystack -needle"}, {Query: "straw need*", Total: true}} {
			request.User, request.Generation = "agent", generation
			requests = append(requests, request)
		}
	}
	// No generation indexes anything from here on.
	for _, o := range organizations {
		for _, request := range requests {
			o.searchSections(request)
		}
	}
	f.injectBugs(f.Nodes, fault.StallReplay, fault.StallActiveReplay)
	for _, o := range organizations {
		stepCounts, isDone := make([]atomic.Int64, needleCount), atomic.Bool{}
		var group errgroup.Group
		for range 2 {
			group.Go(func() (err error) {
				for i := 0; !isDone.Load() && err == nil; i++ {
					err = o.checkNeedles(requests[i%len(requests)], stepCounts)
				}
				return err
			})
		}
		var err error
		for i := 0; i < writeCount && err == nil; i++ {
			index := o.random.IntN(needleCount)
			err = o.sendOperations(o.newNotesACL(index, []string{"user:other", "user:agent"}[stepCounts[index].Add(1)%4%3]))
			stepCounts[index].Add(1)
			err = errors.Join(err, o.checkNeedles(requests[i%len(requests)], stepCounts))
		}
		isDone.Store(true)
		require.NoError(t, errors.Join(err, group.Wait()))
	}
}

// The writes commit while the home partition's reply is delayed, so the other partitions apply the earlier principals to later lists.
func TestSearchNeverMixesEarlierMembershipsWithLaterSections(t *testing.T) {
	const needleCount, replyDelay = 12, 400 * time.Millisecond
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, SplitOrgs: map[string]int{"acme": 3}, NodeArguments: tableArguments})
	delayed, o := f.routerClients[0], f.newOrganization("acme")
	f.api = f.routerClients[1]
	o.loadDocuments(600)
	o.writeNeedles(needleCount)
	// Every search would depend on the write that removes a group from its partition's last list.
	o.writeRange(0, needleCount, func(index int) client.Operation {
		put := o.newPut(fmt.Sprint("other-", index))
		put.ACL.Allow = []string{"group:first", "group:second"}
		return put
	})
	setReaders := func(groups ...string) {
		o.writeRange(0, needleCount, func(index int) client.Operation { return o.newNotesACL(index, groups...) })
	}
	setMembership := func(op, group string) { o.writeOperations(o.newMembership(op, group, "user:mover")) }
	// checkSearchDuring expects every document to be a hit in each state that write passes through.
	checkSearchDuring := func(query string, write func()) error {
		request := client.SearchRequest{Query: query + unguessedPadding, User: "mover", Limit: 2 * needleCount}
		for range 30 { // The router gets a token from each replica that it uses.
			o.waitForRounds(delayed, client.SearchRequest{Query: "zebra" + unguessedPadding}, homeFirstRounds)
		}
		f.setFaults(f.Routers[:1], fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: {Receive: fault.Direction{Delay: replyDelay}}}})
		defer f.setFaults(f.Routers[:1], fault.Plan{})
		var page *client.SearchResponse
		var search errgroup.Group
		search.Go(func() (err error) {
			page, err = callUntilAnswered(f.ctx, func() (*client.SearchResponse, error) { return delayed.Search(f.ctx, o.name, request) })
			return err
		})
		time.Sleep(replyDelay / 2)
		write()
		if require.NoError(t, search.Wait()); !page.Stale && len(page.Hits) != needleCount {
			return fmt.Errorf("%q has %d hits, expected %d", query, len(page.Hits), needleCount)
		}
		return nil
	}
	checkMove := func() error {
		setMembership(client.OpRemoveMember, "second")
		setMembership(client.OpAddMember, "first")
		setReaders("group:first")
		return checkSearchDuring("needle", func() {
			setMembership(client.OpAddMember, "second")
			setReaders("group:second")
		})
	}
	require.NoError(t, checkMove(), "the notes were always readable")
	setReaders()
	require.NoError(t, checkSearchDuring("haystack -needle", func() {
		setMembership(client.OpRemoveMember, "second")
		setReaders("group:second")
	}), "the notes were never readable")

	f.injectBugs(f.Nodes, fault.IgnoreSectionWrites)
	waitUntil(t, "the test detects the defect", func() error {
		if checkMove() == nil {
			return errors.New("the answer is right")
		}
		return nil
	})
}

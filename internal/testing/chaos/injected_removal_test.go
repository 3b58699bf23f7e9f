package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
)

// searchUnconfirmedDelete searches a leader that has applied a delete, and then a follower, which learns of its commit late. The history's
// checker learns nothing from a missing hit. So the script itself fails unless a document returns exactly if the defect is injected.
func searchUnconfirmedDelete(s *defectScript) error {
	const attemptCount = 4
	hasReturned, err := false, s.injectBugs()
	for i, usedCount := 0, 0; usedCount < attemptCount && !hasReturned && err == nil; i++ {
		script := &removalScript{defectScript: s, org: fmt.Sprint("removal-", i)}
		for _, url := range s.cluster.GetRouterURLs() {
			router := client.New([]string{url}, s.cluster.Token)
			defer router.Close()
			script.routers = append(script.routers, router)
		}
		var leader []process
		if leader, err = script.findSearchedLeader(); len(leader) > 0 {
			usedCount++
			hasReturned, err = script.deleteBetweenSearches(leader)
		}
	}
	if err == nil && hasReturned != (len(s.bugs) > 0) {
		return fmt.Errorf("whether a deleted document has returned is %t with the defects %v", hasReturned, s.bugs)
	}
	return err
}

// removalScript uses an organization that the history does not know.
type removalScript struct {
	*defectScript
	org     string
	routers []*client.Client
}

func (s *removalScript) searchThrough(routerIndex int) (*client.SearchResponse, error) {
	return s.routers[routerIndex].Search(s.ctx, s.org, client.SearchRequest{Query: "word0", User: "u", Profile: true})
}

// findSearchedLeader returns the leader of the organization's partition if router 0 prefers that replica, and otherwise nothing.
func (s *removalScript) findSearchedLeader() ([]process, error) {
	response, searchErr := s.searchThrough(0)
	status, statusErr := s.api.GetCluster(s.ctx)
	if err := errors.Join(searchErr, statusErr); err != nil {
		return nil, err
	}
	call := response.Profile.Rounds[0].Calls[0]
	isLeader := slices.ContainsFunc(status.Partitions, func(p client.Partition) bool { return p.ID == call.Partitions[0].ID && p.Leader == call.Node })
	return slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node process) bool { return node.Address != call.Node || !isLeader }), nil
}

// loadDocuments writes enough of them for a table of statistics and an index of grants, and returns once searches are witnessed.
func (s *removalScript) loadDocuments() error {
	operations := make([]client.Operation, 200)
	for i := range operations {
		operations[i] = client.Operation{
			Op: client.OpPut, Org: s.org, ID: fmt.Sprint(i), Version: 1, Body: fmt.Sprint("word", i), ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}},
		}
	}
	if _, err := s.api.WriteBulk(s.ctx, operations); err != nil {
		return err
	}
	time.Sleep(2 * time.Second) // The leader builds the table.
	version := int64(1)
	return waitUntil(s.ctx, "a search passes no barrier", func(ctx context.Context) error {
		version++
		_, putErr := s.api.PutDocument(ctx, s.org, "1", client.Document{Version: version})
		_, followerErr := s.searchThrough(1)
		response, err := s.searchThrough(0)
		if err == nil && response.Profile.Rounds[0].Calls[0].Partitions[0].BarrierMS > 0 {
			err = fmt.Errorf("the profile is %+v", *response.Profile)
		}
		return errors.Join(putErr, followerErr, err)
	})
}

// deleteBetweenSearches reports whether one search has lacked the document, and a later one has found it.
func (s *removalScript) deleteBetweenSearches(leader []process) (hasReturned bool, _ error) {
	err := s.runWithOverlay(blockTraffic(s.cluster.Routers[1:], leader), func() error {
		return runInOrder(s.loadDocuments, func() error {
			return s.runWithOverlay(delayTraffic(leader, excludeProcesses(s.cluster.Nodes, leader[0])), func() error {
				var deletion errgroup.Group
				deletion.Go(func() error {
					_, err := s.routers[0].DeleteDocument(s.ctx, s.org, "0", 2)
					return err
				})
				// The leader commits after one linkDelay, and the followers learn that after two.
				time.Sleep(linkDelay * 5 / 4)
				first, firstErr := s.searchThrough(0)
				second, secondErr := s.searchThrough(1)
				hasReturned = firstErr == nil && secondErr == nil && len(first.Hits) < len(second.Hits)
				return errors.Join(firstErr, secondErr, deletion.Wait())
			})
		})
	})
	return hasReturned, err
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// This file has the scripts for the defects of witnesses, confirmations, tokens and guesses.

// linkDelay is far longer than a request, and shorter than an election timeout.
const linkDelay = 600 * time.Millisecond

func delayTraffic(senders, receivers []process) overlay {
	return func(plan clusterPlan) { plan.impairTraffic(senders, receivers, fault.Direction{Delay: linkDelay}) }
}

func (s *defectScript) newSearchStepThrough(routerIndex int) func() error {
	return s.newSearchStep(func(search *history.Search) { search.Router = routerIndex })
}

// selectDocumentOutsideHome selects one of the largest organization, whose name it returns.
func (s *defectScript) selectDocumentOutsideHome() string {
	source := s.workload.GetSource()
	org, lastOffset, lastKey := source.GetOrgs()[largestOrgIndex], 0, keyspace.Key{}
	for offset := range org.DocumentCount {
		put := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_PUT, Org: org.Name, Id: source.GetID(org.FirstDocument + offset)}
		if key := keyspace.GetOperationKey(put); key.DocumentHash > lastKey.DocumentHash {
			lastOffset, lastKey = offset, key
		}
	}
	s.document = s.workload.SelectDocument(largestOrgIndex, lastOffset)
	return org.Name
}

// searchOtherPartitionAfterRemoval searches a document outside the home partition, through routers that have a copy of the earlier memberships.
func searchOtherPartitionAfterRemoval(s *defectScript) error {
	org := s.selectDocumentOutsideHome()
	return runInOrder(s.injectBugs, func() error { return s.waitForGuesses(org) }, s.newWriteStep(s.document.NewReaderRemoval()), s.newSearchStep(nil))
}

// waitForGuesses returns once every router searches org in one round.
func (s *defectScript) waitForGuesses(org string) error {
	for _, url := range s.cluster.GetRouterURLs() {
		router := client.New([]string{url}, s.cluster.Token)
		defer router.Close()
		if err := waitUntil(s.ctx, url+" searches in one round", func(ctx context.Context) error {
			response, err := router.Search(ctx, org, client.SearchRequest{Query: "absentword", User: history.GetAdminName(0), Profile: true})
			if err == nil && (response.Profile.Rounds[0].Name != api.RoundSearch || len(response.Profile.Rounds) != 1) {
				return fmt.Errorf("the profile is %+v", *response.Profile)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// searchSkippedReplica cuts the replica that answers witnessed searches off from the other nodes, while the routers still reach all of them.
// It does so for several organizations, since the routers leave a replica whose leadership has failed.
func searchSkippedReplica(s *defectScript) error {
	orgs, err := s.workload.GetSource().GetOrgs(), s.injectBugs()
	for org := unsplitOrg; int(org) < min(len(orgs), 5) && err == nil; org++ {
		s.document = s.workload.SelectDocument(org, 0)
		var readers []process
		err = waitUntil(s.ctx, "a search passes no barrier", func(ctx context.Context) error {
			if err := s.document.NewPut().SendUntilAcknowledged(ctx); err != nil {
				return err
			}
			response, err := s.api.Search(ctx, orgs[org].Name, client.SearchRequest{Query: "absentword", User: history.GetAdminName(0), Profile: true})
			if err != nil {
				return err
			}
			call := response.Profile.Rounds[0].Calls[0]
			if call.WitnessCallCount == 0 || call.RefusedMS > 0 || call.Partitions[0].BarrierMS > 0 {
				return fmt.Errorf("the call is %+v", call)
			}
			readers = slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node process) bool { return node.Address != call.Node })
			return nil
		})
		if err == nil {
			err = s.runWithOverlay(blockTraffic(readers, s.cluster.Nodes), func() error {
				return runInOrder(s.newWriteStep(s.document.NewPut()), s.newSearchStep(nil), s.newSearchStep(nil))
			})
		}
	}
	return err
}

// searchUnconfirmedPut searches a leader that has applied a put, and then the followers, which learn of its commit late. It tries each node as that leader.
func searchUnconfirmedPut(s *defectScript) error {
	err := s.injectBugs()
	for i := 0; i < len(s.cluster.Nodes) && err == nil; i++ {
		leader := s.cluster.Nodes[i : i+1]
		followers := excludeProcesses(s.cluster.Nodes, leader[0])
		separateRouters := func(plan clusterPlan) {
			blockTraffic(s.cluster.Routers[:1], followers)(plan)
			blockTraffic(s.cluster.Routers[1:], leader)(plan)
		}
		searchBoth := func() error { return runInOrder(s.newSearchStepThrough(0), s.newSearchStepThrough(1)) }
		err = s.runWithOverlay(separateRouters, func() error {
			// The routers first learn which nodes they reach.
			return runInOrder(func() error { s.document.NewPut().SendThrough(s.ctx, 0); return nil }, searchBoth, searchBoth, func() error {
				return s.runWithOverlay(delayTraffic(leader, followers), func() error {
					var put errgroup.Group
					write := s.document.NewPut()
					put.Go(func() error { write.SendThrough(s.ctx, 0); return nil })
					time.Sleep(linkDelay / 4)
					return errors.Join(searchBoth(), put.Wait())
				})
			})
		})
	}
	return err
}

// grantAfterRemovalDuringSearch opens a document to a group that the user has just left, between the two rounds of a search.
func grantAfterRemovalDuringSearch(s *defectScript) error {
	org := s.selectDocumentOutsideHome()
	// No router guesses so long a query, so the home partition answers first.
	searchHomeFirst := s.newSearchStep(func(search *history.Search) { search.Router, search.Query = 0, search.Query+strings.Repeat(" ", 4<<10) })
	return runInOrder(s.injectBugs, s.newWriteStep(s.document.NewACL()), func() error { return s.waitForGuesses(org) }, func() error {
		return s.runWithOverlay(delayTraffic(s.cluster.Nodes, s.cluster.Routers[:1]), func() error {
			var search errgroup.Group
			search.Go(searchHomeFirst)
			time.Sleep(linkDelay / 4)
			s.document.NewReaderRemoval().SendThrough(s.ctx, 1)
			s.document.NewACL(s.document.GetReaderGroup()).SendThrough(s.ctx, 1)
			return search.Wait()
		})
	})
}

// searchWithOutdatedMap searches after each switch through a router that gets the map late, and so guesses the earlier generation.
// The switch goes through either router, so each is delayed in turn.
func searchWithOutdatedMap(s *defectScript) error {
	org, err := s.selectDocumentOutsideHome(), runInOrder(s.injectBugs, s.buildGeneration)
	rollBack := func() error { return s.workload.RollBack(s.ctx, newGeneration) }
	for i, switchRoute := range []func() error{s.cutOver, rollBack, s.cutOver, rollBack} {
		err = errors.Join(err, s.waitForGuesses(org), s.runWithOverlay(delayTraffic(s.cluster.Nodes, s.cluster.Routers[i/2:][:1]), func() error {
			return runInOrder(switchRoute, s.newSearchStepThrough(i/2))
		}))
	}
	return err
}

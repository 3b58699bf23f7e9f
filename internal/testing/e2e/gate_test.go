package e2e

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// A difference on one replica fails the gate, and a delay on two.
func TestGateRefusesInjectedFault(t *testing.T) {
	const documentCount = 300
	tests := []struct {
		check string
		// passingChecks must not be affected by the fault.
		passingChecks []string
		// expectedDetail must be in the description of the failure.
		expectedDetail string
		faultyCount    int
		injectFault    func(org *organization, faulty []*localcluster.Process)
	}{
		{
			check:       "built",
			faultyCount: 2,
			injectFault: func(org *organization, faulty []*localcluster.Process) {
				org.injectBugs(faulty, fault.StallScan)
				org.createNewGeneration(false)
			},
		},
		{
			check:         "lag",
			faultyCount:   2,
			passingChecks: []string{"built"},
			injectFault: func(org *organization, faulty []*localcluster.Process) {
				org.buildNewGeneration()
				waitUntilGatePasses(org.fixture)
				org.injectBugs(faulty, fault.StallReplay)
				org.writeRange(0, 100, org.newChange)
			},
		},
		{
			check:          "documents",
			faultyCount:    1,
			passingChecks:  []string{"built", "lag"},
			expectedDetail: "t-00", // The prefix of the omitted IDs.
			injectFault: func(org *organization, faulty []*localcluster.Process) {
				org.injectBugs(faulty, fault.OmitDocuments)
				org.buildNewGeneration()
			},
		},
		{
			check:         "permissions",
			faultyCount:   1,
			passingChecks: []string{"built", "lag", "documents"},
			injectFault: func(org *organization, faulty []*localcluster.Process) {
				org.buildNewGeneration()
				waitUntilGatePasses(org.fixture)
				org.injectBugs(faulty, fault.IgnoreCatalogACLs)
				org.writeOperations(org.newRevocation(formatID(7)))
			},
		},
	}
	t.Parallel()
	for _, test := range tests {
		t.Run(test.check, func(t *testing.T) {
			f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
			org := f.newOrganization("acme")
			org.loadDocuments(documentCount)
			faulty := f.Nodes[3-test.faultyCount:]
			test.injectFault(org, faulty)

			// Every attempt must be refused. Attempts repeat only while other checks fail too.
			waitUntil(t, "only the injected fault fails the gate", func() error {
				_, err := f.api.CutOver(f.ctx, newGeneration, client.CutoverRequest{})
				requireCode(t, err, client.CodeGateFailed)
				failed := getFailedChecks(err)
				for _, check := range test.passingChecks {
					if failed[check] != "" {
						return fmt.Errorf("failed checks: %v", failed)
					}
				}
				if detail := failed[test.check]; detail == "" || !strings.Contains(detail, test.expectedDetail) {
					t.Fatalf("failed checks are %v, expected %s with %q in its detail", failed, test.check, test.expectedDetail)
				}
				return nil
			})
			route, err := f.api.GetRoute(f.ctx)
			require.NoError(t, err)
			require.NoError(t, checkRoute(route, oldGeneration))

			f.injectBugs(faulty)
			waitUntilGatePasses(f)
			f.cutOver()
			f.runOnReplica(faulty[0], func(api *client.Client) { org.requireReferenceAnswers(api, newGeneration, true) })
		})
	}
}

func TestReplicaThatTheGateSkippedRepairsItselfBeforeItAnswers(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2})
	org, faulty := f.newOrganization("acme"), f.Nodes[2:]
	org.loadDocuments(300)
	org.injectBugs(faulty, fault.OmitDocuments, fault.StallVerifications)
	org.buildNewGeneration()
	waitUntilLateReplicasAre(f)
	f.cutOver()
	f.runOnReplica(faulty[0], func(api *client.Client) { org.requireReferenceAnswers(api, newGeneration, true) })
}

func TestCutoverProceedsWithoutAStalledReplicaAndNamesIt(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, faulty := f.newOrganization("acme"), f.Nodes[2:]
	org.loadDocuments(300)
	org.injectBugs(faulty, fault.StallScan, fault.StallReplay)
	org.buildNewGeneration()
	waitUntilLateReplicasAre(f, client.LateReplicas{Address: faulty[0].Address, Partitions: []uint32{1}})
	f.cutOver()
	org.requireReferenceAnswers(f.api, newGeneration, true)
	f.injectBugs(faulty)
	waitUntilLateReplicasAre(f)
	f.runOnReplica(faulty[0], func(api *client.Client) { org.requireReferenceAnswers(api, newGeneration, true) })
}

func waitUntilLateReplicasAre(f *fixture, expected ...client.LateReplicas) {
	f.t.Helper()
	waitUntil(f.t, "the generation lists its late replicas", func() error {
		generation, err := f.api.GetGeneration(f.ctx, newGeneration)
		if err == nil && !reflect.DeepEqual(generation.LateReplicas, expected) {
			return fmt.Errorf("late_replicas=%v, expected %v", generation.LateReplicas, expected)
		}
		return err
	})
}

func waitUntilGatePasses(f *fixture) {
	f.t.Helper()
	waitUntil(f.t, "the gate passes", func() error {
		verification, err := f.api.VerifyGeneration(f.ctx, newGeneration)
		if err == nil && !verification.Passed {
			return fmt.Errorf("checks: %+v", verification.Checks)
		}
		return err
	})
}

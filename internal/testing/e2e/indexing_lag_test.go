package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestLagOfAStandbyGenerationRefusesOnlyTheLinesOfItsOrganization(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	flood, other := newAdmissionProbe(f.newOrganization("flood")), f.newOrganization("other")
	flood.loadDocuments(20)
	f.buildNewGeneration()

	f.injectBugs(f.Nodes, fault.StallReplay)
	flood.waitUntilRefused("a put", flood.sendPut)
	flood.requireRevocationsPass(0)
	waitUntil(t, "a record loses only the line of the lagging organization", func() error {
		accepted := other.newPut("accepted")
		accepted.Org += fmt.Sprint(accepted.Version) // An earlier attempt makes its organization lag too.
		response, err := flood.singleAttempt.WriteBulk(f.ctx, []client.Operation{flood.newPut("refused"), accepted})
		if err != nil {
			return err
		}
		if err := response.Items[0].GetError(); !client.HasCode(err, client.CodeOverloaded) {
			return fmt.Errorf("the error of the first line is %v", err)
		}
		return response.Items[1].GetError()
	})
}

// orderPartitionLeaderFirst returns all nodes, starting with the leader of the first partition.
func orderPartitionLeaderFirst(f *fixture) []*localcluster.Process {
	nodes := slices.Clone(f.Nodes)
	waitUntil(f.t, "the partition has a leader", func() error {
		cluster, err := f.api.GetCluster(f.ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(nodes, func(node *localcluster.Process) bool { return node.Address == cluster.Partitions[0].Leader })
		if index < 0 {
			return fmt.Errorf("the leader is %q", cluster.Partitions[0].Leader)
		}
		nodes[0], nodes[index] = nodes[index], nodes[0]
		return nil
	})
	return nodes
}

func TestLagOfBothFollowersRefusesPuts(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	probe := newAdmissionProbe(f.newOrganization("acme"))
	probe.loadDocuments(20)
	f.waitUntilHealthy()
	f.injectBugs(orderPartitionLeaderFirst(f)[1:], fault.StallActiveReplay)
	probe.waitUntilRefused("a put", probe.sendPut)
	f.injectBugs(f.Nodes)
	waitUntil(t, "a put is accepted", func() error { return probe.tryNewDocument(probe.sendPut) })
}

func TestLeaderYieldsIfOnlyItsIndexingLags(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	probe := newAdmissionProbe(f.newOrganization("acme"))
	probe.loadDocuments(20)
	f.waitUntilHealthy()
	lagging := orderPartitionLeaderFirst(f)[:1]
	f.injectBugs(lagging, fault.StallActiveReplay)
	waitUntil(t, "another leader accepts a put", func() error {
		if err := probe.tryNewDocument(probe.sendPut); err != nil || orderPartitionLeaderFirst(f)[0] != lagging[0] {
			return err
		}
		return fmt.Errorf("%s still leads", lagging[0].Address)
	})
}

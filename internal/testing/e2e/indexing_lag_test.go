package e2e

import (
	"fmt"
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

	f.plantBugs(f.Nodes, fault.StallReplay)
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

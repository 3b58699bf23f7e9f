package simulation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestModelDetectsDefectsOfSections(t *testing.T) {
	for _, bug := range []fault.Bug{fault.IgnoreSectionLists, fault.ReturnUnreadableSections} {
		t.Run(string(bug), func(t *testing.T) {
			testcluster.RunInParallel(t)
			c := startCluster(t, localcluster.Config{NodeCount: 1, PartitionCount: 1})
			require.NoError(t, c.Nodes[0].SetFaults(fault.Plan{Bugs: []fault.Bug{bug}}))
			var err error
			// Only the organizations with an even index have sections.
			for index := 0; index < 200 && (err == nil || errors.Is(err, errAmbiguousState)); index += 2 {
				org := newOrganization(1, index)
				for roundCount := 0; roundCount == 0 || roundCount < 5 && err == nil; roundCount++ {
					err = org.runRound(c)
				}
			}
			require.ErrorContains(t, err, ", expected ")
			t.Log(err)
		})
	}
}

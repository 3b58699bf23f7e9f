package control

import (
	"syscall"
	"testing"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

func TestAuditErrorFailsTheGate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.changeWorld(func(world *fakeWorld) { world.verifyErrors = map[uint64]error{3: syscall.EIO} })
		f.expectFailedChecks("g2", checkDocuments, checkPermissions)
		f.changeWorld(func(world *fakeWorld) { world.verifyErrors[3] = apierror.New(apierror.ReplicaNotReady, "") })
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
	})
}

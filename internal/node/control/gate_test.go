package control

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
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

func TestGatePassesWithoutNodeWhoseReadsStall(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.changeWorld(func(world *fakeWorld) {
			world.readStallMilliseconds = map[uint64]uint64{3: uint64(maxReadStall.Milliseconds())}
			world.onVerify = func(ctx context.Context, nodeID uint64, _ *pb.VerifyRequest, response *pb.VerifyResponse) {
				if nodeID == 3 {
					ctxtime.TrySleep(ctx, time.Minute)
					response.DocumentsFailure = "the gate has waited for a stalled read"
				}
			}
		})
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
	})
}

func TestOnlyDigestsFromFullScansFailTheGate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		setDigestOfNode3 := func(summarized, scanned uint64) {
			f.changeWorld(func(world *fakeWorld) {
				world.onVerify = func(_ context.Context, nodeID uint64, request *pb.VerifyRequest, response *pb.VerifyResponse) {
					if nodeID == 3 {
						response.PermissionsDigest = map[bool]uint64{false: summarized, true: scanned}[request.ScansStore]
					}
				}
			})
		}
		setDigestOfNode3(7, 7)
		f.expectFailedChecks("g2", checkPermissions)
		setDigestOfNode3(7, 0)
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
	})
}

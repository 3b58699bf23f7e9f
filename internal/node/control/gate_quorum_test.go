package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestQuorumNeedsAMajorityOfVotersAndTwoThirdsOfTheServingReaders(t *testing.T) {
	// Each letter is a replica: on time, late or absent. The first three are voters.
	for states, expected := range map[string]bool{
		"ool": true, "ooa": true, "oll": false, "olaooo": false, "ooll": true, "ooolo": true, "oooll": false,
		"ool" + "oooooooollll": true, "ooo" + "ooooooolllll": false, "ooo" + "aaaaaaaaaaaa": true,
	} {
		partition := &clustermap.Partition{Replicas: []clustermap.Node{{ID: 0}, {ID: 1}, {ID: 2}}}
		for id := 3; id < len(states); id++ {
			partition.Readers = append(partition.Readers, clustermap.Node{ID: clustermap.NodeID(id)})
		}
		getProgress := func(node clustermap.Node) replicaProgress {
			return map[byte]replicaProgress{'o': replicaOnTime, 'l': replicaLate, 'a': replicaAbsent}[states[node.ID]]
		}
		require.Equal(t, expected, hasQuorum(partition, getProgress), states)
	}
}

func TestLateMajorityFailsTheGateAndALateMinorityDoesNot(t *testing.T) {
	for check, delay := range map[checkName]func(*pb.VerifyResponse){
		checkBuilt: func(response *pb.VerifyResponse) { response.BuiltFailure = "x" },
		checkLag:   func(response *pb.VerifyResponse) { response.LagFailure = "x" },
	} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.createReadyGeneration("g2")
			delayNodes := func(firstNodeID uint64) {
				f.changeWorld(func(world *fakeWorld) {
					world.onVerify = func(_ context.Context, nodeID uint64, request *pb.VerifyRequest, response *pb.VerifyResponse) {
						if nodeID >= firstNodeID && request.PartitionId == 2 {
							delay(response)
						}
					}
				})
			}
			delayNodes(2)
			f.expectFailedChecks("g2", check)
			delayNodes(3)
			f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		})
	}
}

func TestSlowReplicasOfDifferentNodesDelayTheGateByOneGracePeriod(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.changeWorld(func(world *fakeWorld) {
			world.onVerify = func(ctx context.Context, nodeID uint64, request *pb.VerifyRequest, _ *pb.VerifyResponse) {
				if nodeID == uint64(request.PartitionId) {
					<-ctx.Done()
				}
			}
		})
		start := time.Now()
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		require.InDelta(t, minorityGracePeriod, time.Since(start), float64(minorityGracePeriod/4))
	})
}

func TestFullScanAfterADifferenceWaitsForTheSlowReplica(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.changeWorld(func(world *fakeWorld) {
			world.onVerify = func(ctx context.Context, nodeID uint64, request *pb.VerifyRequest, response *pb.VerifyResponse) {
				if nodeID != 3 {
					return
				}
				if response.PermissionsDigest = 7; request.ScansStore {
					ctxtime.TrySleep(ctx, 2*minorityGracePeriod)
				}
			}
		})
		f.expectFailedChecks("g2", checkPermissions)
	})
}

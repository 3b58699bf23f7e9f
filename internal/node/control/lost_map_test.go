package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// startNewTerm replaces the controller, as a restore of the disks does.
func (f *fixture) startNewTerm() {
	f.log.term.Add(1)
	time.Sleep(time.Second)
}

// A node returns with a map from before a restore of the other disks.
func TestLostMapUndoesNoLaterRevocation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		record, err := f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "leaked"}})
		require.NoError(t, err)
		lost := f.log.state.getMap().CloneVT()
		lost.Version += 100
		lost.Configuration.Revision += 100
		_, err = f.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: record.Claims.Id})
		require.NoError(t, err)

		require.NoError(t, f.config.Watcher.OfferMap(lost))
		time.Sleep(time.Second)
		require.Len(t, f.getConfiguration(1).GetRecentRevocations().GetRevocations(), 1)

		recovered, err := f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{NewestMap: lost, RecoveryNumber: 1e12})
		require.NoError(t, err)
		require.True(t, access.IsRevoked(record.Claims, recovered))
	})
}

// buildLostMap returns a map with another route, in which "leaked" has created "child", and "revoked" is revoked.
// The control group instead revokes "leaked" with its descendants, and creates "new" and "child of revoked".
func (f *fixture) buildLostMap() *pb.ClusterMap {
	createToken := func(id string) {
		f.expectCode("")(f.CreateToken(f.t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id}}))
	}
	createToken("leaked")
	createToken("revoked")
	lost := f.log.state.getMap().CloneVT()
	lost.Version += 100
	lost.Configuration.Revision += 100
	lost.Configuration.Generations[0].Name = "lost"
	lost.DeliveredConfiguration, lost.Tokens[1].RevocationRevision = lost.Configuration, lost.Configuration.Revision
	f.expectCode("")(registerToken(lost, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "child"}, CreatorId: "leaked"}, time.Now()))
	f.startNewTerm()
	createToken("new")
	f.expectCode("")(f.CreateToken(f.t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "child of revoked"}, CreatorId: "revoked"}))
	f.expectCode("")(f.RevokeToken(f.t.Context(), &pb.RevokeTokenRequest{Id: "leaked", IncludesDescendants: true}))
	return lost
}

func TestRequestsAfterRestoreOutlastLostMap(t *testing.T) {
	for name, replaceMap := range map[string]func(*fixture, *pb.ClusterMap) (*pb.ClusterMap, error){
		"a router has it": func(f *fixture, lost *pb.ClusterMap) (*pb.ClusterMap, error) {
			return f.SupersedeMap(f.t.Context(), lost)
		},
		"a node has it": func(f *fixture, lost *pb.ClusterMap) (*pb.ClusterMap, error) {
			require.NoError(f.t, f.config.Watcher.OfferMap(lost))
			f.expectCode(apierror.Unavailable)(f.SupersedeMap(f.t.Context(), lost))
			return f.RemoveNodes(f.t.Context(), &pb.RemoveNodesRequest{NewestMap: lost, RecoveryNumber: 1e12})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				lost := f.buildLostMap()
				next, err := replaceMap(f, lost)
				require.NoError(t, err)
				require.Greater(t, next.Version, lost.Version)
				for _, id := range []string{"leaked", "child", "revoked", "child of revoked", "new"} {
					require.Equal(t, id != "new", access.IsRevoked(&pb.TokenClaims{Id: id}, next), id)
				}
				f.expectSteadyState("g1", stateActive)
				require.True(t, f.getConfiguration(1).EqualVT(next.Configuration))
			})
		})
	}
}

func TestMapThatRecoveryLackedStillRevokesItsTokens(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, id := range []string{"revoked", "valid"} {
			f.expectCode("")(f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id}}))
		}
		ancestor := f.log.state.getMap()
		lost := ancestor.CloneVT()
		lost.Version++
		_, _, err := markRevoked(lost, &pb.RevokeTokenRequest{Id: "revoked"})
		require.NoError(t, err)
		recovered, err := f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{RecoveryNumber: 1e12})
		require.NoError(t, err)

		for _, reported := range []*pb.ClusterMap{ancestor, lost} {
			next, err := f.SupersedeMap(t.Context(), reported)
			require.NoError(t, err)
			require.Equal(t, reported == lost, access.IsRevoked(&pb.TokenClaims{Id: "revoked"}, next))
			require.False(t, access.IsRevoked(&pb.TokenClaims{Id: "valid"}, next))
			require.Equal(t, recovered.SupersededNonce, next.SupersededNonce, "export positions stay valid")
		}
	})
}

func TestMapThatRecoveryLackedStillRollsBack(t *testing.T) {
	for scenario, expectedActive := range map[string]string{"unchanged": "g1", "later stage": "g1", "confirmed": "g2", "other history": "g2", "earlier rollback": "g2"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.createReadyGeneration("g2")
			f.expectCode("")(f.cutOver("g2", nil))
			lost := f.log.state.getMap().CloneVT()
			require.NoError(t, applyRollback(lost, &pb.CommandRecord{}, &pb.RollbackRequest{From: "g2"}, false))
			switch lost.Version += 100; scenario {
			case "later stage":
				staged, err := planCutover(lost.Configuration.Route, &pb.Generation{Id: 1 << 60, Name: "g3"}, &pb.Stage{Orgs: []string{"pilot"}})
				require.NoError(t, err)
				switchRoute(lost, staged, &pb.RouteChange{})
			case "other history":
				f.startNewTerm()
				f.expectCode("")(f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "restored"}}))
			case "earlier rollback":
				f.expectCode("")(f.rollBack("g2", nil))
				f.expectCode("")(f.cutOver("g2", nil))
			}
			f.expectCode("")(f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{RecoveryNumber: 1e12}))
			if scenario == "confirmed" {
				f.expectCode("")(f.cutOver("g2", nil))
			}
			// A second router reports the same map.
			for range 2 {
				next, err := f.SupersedeMap(t.Context(), lost)
				require.NoError(t, err)
				require.Equal(t, f.getGenerationID(expectedActive), next.Configuration.Route.ActiveGenerationId, scenario)
			}
		})
	}
}

// The recovery has rejected the route of lost, which a router reports again afterward.
func TestRollbackOfAdoptedMapIsNotRepeated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.expectCode("")(f.cutOver("g2", nil))
		lost := f.log.state.getMap().CloneVT()
		require.NoError(t, applyRollback(lost, &pb.CommandRecord{}, &pb.RollbackRequest{From: "g2"}, false))
		lost.Version += 100
		f.startNewTerm()
		f.expectCode("")(f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "restored"}}))
		f.expectCode("")(f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{NewestMap: lost, RecoveryNumber: 1e12}))
		next, err := f.SupersedeMap(t.Context(), lost)
		require.NoError(t, err)
		require.Equal(t, f.getGenerationID("g2"), next.Configuration.Route.ActiveGenerationId)
	})
}

func TestLostMapDoesNotConfirmDeliveryOfRevocation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lost := f.buildLostMap()
		f.changeWorld(func(world *fakeWorld) { world.partitions[2].lacksMajority = true })
		offerResult := make(chan error, 1)
		time.AfterFunc(time.Second, func() { offerResult <- f.config.Watcher.OfferMap(lost) })
		f.expectCode(apierror.Unavailable)(f.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: "new"}))
		require.NoError(t, <-offerResult)
	})
}

func TestLostMapWithNextVersionIsNotDelivered(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lost := f.buildLostMap()
		lost.Version, lost.DeliveredConfiguration = f.log.state.getMap().Version+1, nil
		require.NoError(t, f.config.Watcher.OfferMap(lost))
		time.Sleep(time.Second)
		require.Len(t, f.getConfiguration(1).GetRecentRevocations().GetRevocations(), 1)
	})
}

func TestRestoredConfigurationRepeatsNoGenerationID(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The second lastID is ahead of the clock.
		for _, lastID := range []uint64{firstGenerationID, 1e15} {
			addToRestoredConfiguration := func() uint64 {
				f.startNewTerm()
				id, err := addGeneration(&pb.Configuration{LastGenerationId: lastID}, &pb.Generation{Name: "g2", Scheme: []byte(analysis.InitialSchemeJSON)}, false, &survey{Survey: &clustermap.Survey{}})
				require.NoError(t, err)
				require.Greater(t, id, lastID)
				return id
			}
			lostID := addToRestoredConfiguration()
			require.NotEqual(t, lostID, addToRestoredConfiguration())
		}
	})
}

func TestCopiedRevocationKeepsChildThatWasValidAfterIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.expectCode("")(f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "parent"}}))
		f.expectCode("")(f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "child"}, CreatorId: "parent"}))
		lost := f.log.state.getMap().CloneVT()
		lost.Version += 100
		_, _, err := markRevoked(lost, &pb.RevokeTokenRequest{Id: "parent"})
		require.NoError(t, err)
		f.startNewTerm()
		f.expectCode("")(f.CreateToken(t.Context(), &pb.TokenRecord{Claims: &pb.TokenClaims{Id: "grandchild"}, CreatorId: "child"}))

		next, err := f.SupersedeMap(t.Context(), lost)
		require.NoError(t, err)
		for _, id := range []string{"parent", "child", "grandchild"} {
			require.Equal(t, id == "parent", access.IsRevoked(&pb.TokenClaims{Id: id}, next), id)
		}
	})
}

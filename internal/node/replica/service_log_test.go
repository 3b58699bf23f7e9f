package replica

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// openLeadingNode returns a service whose change log leads the partition splitChildID alone.
func openLeadingNode(t *testing.T) (splitNode, *changelog.Group) {
	var host atomic.Pointer[changelog.Host]
	service, err := Open(Config{
		Pressure: pressure.New(vfs.Default, t.TempDir()), FS: vfs.Default, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		NodeID: 1, OnFatalError: func(err error) { t.Error(err) }, GetMap: func() *clustermap.Map { return nil },
		GetGroup: func(id changelog.GroupID) *changelog.Group {
			if opened := host.Load(); opened != nil {
				return opened.GetGroup(id)
			}
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, service.Close()) })
	opened, err := changelog.Open(changelog.Config{
		NodeID: 1, Directory: t.TempDir(), MarkDirectory: t.TempDir(), Logger: service.config.Logger,
		OpenStateMachine: service.OpenStateMachine, OnFatalError: service.config.OnFatalError,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	host.Store(opened)
	require.NoError(t, opened.Bootstrap(map[changelog.GroupID][]changelog.NodeID{splitChildID: {1}}))
	require.NoError(t, ctxtime.RetryUntilSuccess(t.Context(), time.Millisecond, func() error {
		_, err := service.Append(t.Context(), &pb.AppendRequest{
			PartitionId: uint32(splitChildID), InitialRange: childKeys.Encode(), Configuration: &pb.Configuration{Revision: 1, Route: &pb.Route{}},
		})
		return err
	}))
	return splitNode{t, service}, opened.GetGroup(splitChildID)
}

func TestReadConfirmsTheRecordsThatWereAppliedAfterItsBarrier(t *testing.T) {
	n, group := openLeadingNode(t)
	r, previousIndex := n.getReplica(keyspace.PartitionID(splitChildID)), group.GetStatus().AppliedIndex
	_, err := n.Append(t.Context(), &pb.AppendRequest{PartitionId: uint32(r.id)})
	require.NoError(t, err)
	require.Greater(t, r.recentRecords.getLastIndex(), previousIndex)

	for name, runRead := range map[string]func(context.Context, func()) error{
		"search": func(ctx context.Context, onRead func()) error {
			return n.Service.ReadReplicas(ctx, []*pb.PartitionRead{{PartitionId: uint32(r.id)}}, []*pb.PartitionTimings{{}}, func([]query.Replica) error {
				onRead()
				return nil
			})
		},
		"read that ends in an error": func(ctx context.Context, onRead func()) error {
			_, err := serveRead(ctx, n.host, uint32(r.id), func(*replica, *state) (*state, error) {
				onRead()
				return nil, apierror.New(apierror.NotFound, "the document is deleted")
			})
			return err
		},
		"other read": func(ctx context.Context, onRead func()) error {
			_, err := serveRead(ctx, n.host, uint32(r.id), func(_ *replica, current *state) (*state, error) {
				onRead()
				return current, nil
			})
			return err
		},
	} {
		n, _ = openLeadingNode(t)
		ctx, cancel := context.WithCancel(t.Context())
		require.ErrorContains(t, runRead(ctx, func() {
			n.getReplica(r.id).recentRecords.resetRecords(math.MaxUint64)
			cancel()
		}), "confirmed entry", name)
	}
}

func TestSearchConfirmsOnlyTheRecordsThatItDependsOn(t *testing.T) {
	for name, test := range map[string]struct {
		steps       string
		expectsWait bool
	}{
		"a write follows the dependency":     {"old write", false},
		"a write precedes an older one":      {"write old", false},
		"the dependency is the write":        {"write new", true},
		"the greatest dependency counts":     {"write new old", true},
		"a configuration follows":            {"old configure write", true},
		"a call that declares no dependency": {"write", true},
		"an error":                           {"old write fail", true},
	} {
		n, _ := openLeadingNode(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := n.Service.ReadReplicas(ctx, []*pb.PartitionRead{{PartitionId: uint32(splitChildID)}}, []*pb.PartitionTimings{{}}, func(replicas []query.Replica) (err error) {
			r := n.getReplica(keyspace.PartitionID(splitChildID))
			clock := r.state.Load().clock
			addRecord := func(record *pb.Record) { r.recentRecords.addRecord(r.recentRecords.getLastIndex()+1, record, clock) }
			for step := range strings.FieldsSeq(test.steps) {
				map[string]func(){
					"old": func() { replicas[0].AddDependency(clock) }, "new": func() { replicas[0].AddDependency(clock + 1) },
					"write":     func() { addRecord(&pb.Record{Operations: []*pb.Operation{{Org: "acme", Id: "1"}}}) },
					"configure": func() { addRecord(&pb.Record{Configuration: &pb.Configuration{}}) },
					"fail":      func() { err = apierror.New(apierror.TooLarge, "the page is too large") },
				}[step]()
			}
			if test.expectsWait {
				cancel()
			}
			return err
		})
		if cancel(); test.expectsWait {
			require.ErrorContains(t, err, "confirmed entry", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestFirstTokenCheckOfTermWaitsForCommittedRevocation(t *testing.T) {
	n, group := openLeadingNode(t)
	r, status := n.getReplica(keyspace.PartitionID(splitChildID)), group.GetStatus()
	ctx := transport.WithTokenCheck(t.Context(), &pb.TokenCheck{TokenId: "revoked", Revision: 1})
	revoking := &pb.Configuration{Revision: 2, Route: &pb.Route{}, RecentRevocations: &pb.RecentRevocations{Revocations: []*pb.Revocation{{TokenId: "revoked", Revision: 2}}}}
	data, err := (&pb.Record{Configuration: revoking}).MarshalVT()
	require.NoError(t, err)
	// As on a new leader, the last barrier is of an earlier term, and the revocation is committed but not applied.
	r.barrierTerm.Store(status.Term - 1)
	r.applyMutex.RLock()
	var proposal errgroup.Group
	proposal.Go(func() error {
		_, err := group.Propose(t.Context(), data, changelog.ClassUrgent)
		return err
	})
	require.Eventually(t, func() bool { return group.GetStatus().CommitIndex > status.CommitIndex }, time.Minute, time.Millisecond)
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	unappliedErr := r.checkTokenOnLeader(canceled, group)
	r.applyMutex.RUnlock()
	require.NoError(t, proposal.Wait())
	require.ErrorContains(t, unappliedErr, "read barrier")
	require.True(t, apierror.HasCode(r.checkTokenOnLeader(ctx, group), apierror.Unauthenticated))
}

func TestLeaderKeepsWriteOutsideItsRangeOutOfTheLog(t *testing.T) {
	n, group := openLeadingNode(t)
	const principalBytes = 10 << 10
	_, err := n.Write(t.Context(), &pb.WriteRequest{PartitionId: uint32(splitChildID), Operations: []*pb.Operation{
		storetest.NewMembership(splitOrg, "agents", strings.Repeat("x", principalBytes), 1, true),
	}})
	require.True(t, apierror.HasCode(err, apierror.WrongRange), err)
	require.Less(t, group.GetStatus().LogBytes, int64(principalBytes))
}

func TestRefusedRecordRequestsScrubUnlessALocalReplicaHasItsKeys(t *testing.T) {
	put := storetest.NewPut(splitOrg, "0", 1, "ticket", nil)
	for i := 0; !childKeys.Contains(keyspace.GetOperationKey(put)); i++ {
		put.Id = fmt.Sprint(i)
	}
	parentKeys, _ := keyspace.FullRange.CutSuffix(childKeys)
	for initialKeys, expectsScrub := range map[keyspace.Range]bool{keyspace.FullRange: false, parentKeys: true} {
		n := openSplitNode(t, t.TempDir())
		parent := n.openReplica(splitParentID)
		n.applyRecord(parent, &pb.Record{InitialRange: initialKeys.Encode(), Configuration: &pb.Configuration{Revision: 1, Route: &pb.Route{}}})
		n.splitParent(parent)
		// An open snapshot keeps the scrub from ending.
		snapshot, err := parent.CreateSnapshot()
		require.NoError(t, err)
		refusal, isScrubPending := n.applyRecord(parent, &pb.Record{Operations: []*pb.Operation{put}}).refusal, n.store.IsScrubPending()
		require.NoError(t, snapshot.Close())
		require.True(t, apierror.HasCode(refusal, apierror.WrongRange), refusal)
		require.Equal(t, expectsScrub, isScrubPending)
	}
}

func TestDivergedReplicaAcceptsNoReadToken(t *testing.T) {
	r := openSplitNode(t, t.TempDir()).loadParent(1)
	require.True(t, r.hasApplied(1))
	r.SetDiverged(true)
	require.False(t, r.hasApplied(1))
}

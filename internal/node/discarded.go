package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// discardedCheckInterval separates the rounds of calls to all nodes while data is discarded.
const discardedCheckInterval = time.Second

// discardedRetryInterval follows a failure to list or delete discarded data.
const discardedRetryInterval = 5 * time.Second

// unknownNodeID stands for a discarded identity whose file is unreadable, so that it may be any node.
const unknownNodeID clustermap.NodeID = 0

// deleteDiscardedOnceUnneeded frees the data of earlier identities once no group can need it. It must
// return before the member's own identity is discarded, which uses the same directory.
func (m *member) deleteDiscardedOnceUnneeded(ctx context.Context) {
	ids, err := m.directory.listDiscardedIdentities()
	for m.waitForDeletionRetry(ctx, err) {
		ids, err = m.directory.listDiscardedIdentities()
	}
	if err != nil {
		return
	}
	for m.mayNeedDiscardedData(ctx, ids) {
		if !ctxtime.TrySleep(ctx, discardedCheckInterval) {
			return
		}
	}
	err = m.directory.deleteDiscardedState()
	for m.waitForDeletionRetry(ctx, err) {
		err = m.directory.deleteDiscardedState()
	}
}

// waitForDeletionRetry returns false if err is nil or fs.ErrNotExist, or if ctx ends.
func (m *member) waitForDeletionRetry(ctx context.Context, err error) bool {
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return false
	}
	m.Logger.Warn("cannot delete the data of earlier identities", "error", err)
	return ctxtime.TrySleep(ctx, discardedRetryInterval)
}

// mayNeedDiscardedData is false once every group has a leader, and each of ids is retired, has never been a member,
// or runs elsewhere. Unless a recovery gives it up, an identity is retired only when no group counts it.
func (m *member) mayNeedDiscardedData(ctx context.Context, ids []clustermap.NodeID) bool {
	current := m.watcher.GetMap()
	// A map that has this identity is later than the registration of all earlier ones.
	if _, isMember := current.FindNode(m.id); !isMember {
		return true
	}
	mayBeDiscarded := func(id clustermap.NodeID) bool {
		return slices.Contains(ids, id) || slices.Contains(ids, unknownNodeID)
	}
	if slices.ContainsFunc(current.Encoded.ReplacedNodes, func(node *pb.NodeInfo) bool { return mayBeDiscarded(clustermap.NodeID(node.Id)) }) {
		return true
	}
	descriptions := current.DescribeNodes(ctx, m.pool)
	lacksLeader := func(group *clustermap.Partition) bool { return !hasLeaderWithMajority(group, descriptions) }
	return slices.ContainsFunc(current.GetGroups(), lacksLeader) ||
		slices.ContainsFunc(current.Nodes, func(node clustermap.Node) bool { return mayBeDiscarded(node.ID) && descriptions[node.ID] == nil })
}

// listDiscardedIdentities returns fs.ErrNotExist if nothing is discarded.
func (d *dataDirectory) listDiscardedIdentities() (ids []clustermap.NodeID, _ error) {
	parent := filepath.Join(d.root, discardedName)
	names, err := d.filesystem.List(parent)
	for _, name := range names {
		if _, err := strconv.Atoi(name); err != nil {
			continue
		}
		identity := &pb.NodeIdentity{}
		if statefile.Read(d.filesystem, filepath.Join(parent, name, identityFileName), identityMagic, identity) != nil {
			identity.NodeId = uint64(unknownNodeID)
		}
		ids = append(ids, clustermap.NodeID(identity.NodeId))
	}
	return ids, err
}

func (d *dataDirectory) deleteDiscardedState() error {
	return d.filesystem.RemoveAll(filepath.Join(d.root, discardedName))
}

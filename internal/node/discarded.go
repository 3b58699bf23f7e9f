package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica"
)

// discardedCheckInterval separates the rounds of calls to all nodes while data is discarded.
const discardedCheckInterval = time.Second

// discardedRetryInterval follows a failure to list or delete discarded data.
const discardedRetryInterval = 5 * time.Second

const (
	// redactionInterval separates the calls for the other nodes' erasures.
	redactionInterval = 5 * time.Second
	// redactionRetryInterval is long, since damage makes every attempt fail.
	redactionRetryInterval = time.Minute
)

// unknownNodeID stands for a discarded identity whose file is unreadable, so that it may be any node.
const unknownNodeID clustermap.NodeID = 0

// deleteDiscardedOnceUnneeded frees the data of earlier identities once no group can need it. It must
// return before the member's own identity is discarded, which uses the same directory.
func (m *member) deleteDiscardedOnceUnneeded(ctx context.Context, mayHaveNeededText func() bool, keepRedacted, offerTexts func(context.Context)) {
	ids, err := m.directory.listDiscardedIdentities()
	for m.waitForDeletionRetry(ctx, err) {
		ids, err = m.directory.listDiscardedIdentities()
	}
	if err != nil {
		return
	}
	if !m.keepDiscardedWhileNeeded(ctx, func() bool { return m.mayNeedDiscardedData(ctx, ids) || mayHaveNeededText() }, keepRedacted) {
		return
	}
	if offerTexts(ctx); ctx.Err() != nil {
		return
	}
	err = m.directory.deleteDiscardedState()
	for m.waitForDeletionRetry(ctx, err) {
		err = m.directory.deleteDiscardedState()
	}
}

// keepDiscardedWhileNeeded runs keepRedacted meanwhile. It returns false if ctx ends first.
func (m *member) keepDiscardedWhileNeeded(ctx context.Context, isNeeded func() bool, keepRedacted func(context.Context)) bool {
	var redactor sync.WaitGroup
	defer redactor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startRedactor := sync.OnceFunc(func() { redactor.Go(func() { keepRedacted(ctx) }) })
	for isNeeded() {
		if startRedactor(); !ctxtime.TrySleep(ctx, discardedCheckInterval) {
			return false
		}
	}
	return true
}

// keepDiscardedRedacted deletes erased organizations from the discarded data, until ctx ends.
func (m *member) keepDiscardedRedacted(ctx context.Context) {
	redactor := m.replicas.NewRedactor()
	var retryTime time.Time
	for ctxtime.TrySleep(ctx, redactionInterval) {
		if !redactor.FetchErasures(ctx) && (retryTime.IsZero() || time.Now().Before(retryTime)) {
			continue
		}
		retryTime = time.Time{}
		if err := m.directory.redactDiscardedState(ctx, redactor); err != nil && ctx.Err() == nil {
			m.Logger.Warn("erased data may remain in the data of earlier identities", "error", err)
			retryTime = time.Now().Add(redactionRetryInterval)
		}
	}
}

func (m *member) offerDiscardedTexts(ctx context.Context) {
	paths, err := m.directory.listDiscardedStates()
	if err != nil {
		m.Logger.Warn("cannot list the data of earlier identities", "error", err)
	}
	copies := make([]replica.TextCopy, len(paths))
	for i, path := range paths {
		copies[i] = replica.TextCopy{Directory: filepath.Join(path, replicasName), LogDirectory: filepath.Join(path, logName)}
	}
	m.replicas.OfferDiscardedTexts(ctx, copies)
}

// keepOfferingRescuedTexts runs until ctx ends. Its interval also bounds the time for which an erased text stays rescued.
func (m *member) keepOfferingRescuedTexts(ctx context.Context) {
	for ctxtime.TrySleep(ctx, redactionInterval) {
		m.replicas.OfferRescuedTexts(ctx)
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

// awaitsSnapshot reports whether a partition of this node has yet to send it a snapshot, for which it reads every text.
// Until then, it may not know which of them only the discarded data has intact.
func (m *member) awaitsSnapshot() bool {
	loaded := m.replicas.InspectPartitions()
	return slices.ContainsFunc(m.watcher.GetMap().Encoded.Partitions, func(partition *pb.PartitionInfo) bool {
		isQueued := slices.ContainsFunc(partition.Placement.GetQueuedMoves(), func(move *pb.ReplicaMove) bool { return move.TargetNodeId == uint64(m.id) })
		return loaded[partition.Id] == nil && (isQueued || slices.Contains(clustermap.ListPlacedNodes(partition.Placement), uint64(m.id)))
	})
}

// hasSpaceBesideDiscardedState reports whether the disk could take the discarded data a second time.
func (d *dataDirectory) hasSpaceBesideDiscardedState() bool {
	usage, err := diskspace.Measure(d.filesystem, d.root)
	return err == nil && usage.GetBuildBytes() > d.measureTree(filepath.Join(d.root, discardedName))
}

// measureTree returns the bytes of the readable files at and below path.
func (d *dataDirectory) measureTree(path string) (byteCount uint64) {
	if info, err := d.filesystem.Stat(path); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := d.filesystem.List(path)
	for _, name := range names {
		byteCount += d.measureTree(filepath.Join(path, name))
	}
	return byteCount
}

// listDiscardedStates returns the path of each former state directory, or fs.ErrNotExist if nothing is discarded.
func (d *dataDirectory) listDiscardedStates() (paths []string, _ error) {
	parent := filepath.Join(d.root, discardedName)
	names, err := d.filesystem.List(parent)
	for _, name := range names {
		if _, err := strconv.Atoi(name); err == nil {
			paths = append(paths, filepath.Join(parent, name))
		}
	}
	return paths, err
}

// listDiscardedIdentities returns fs.ErrNotExist if nothing is discarded.
func (d *dataDirectory) listDiscardedIdentities() (ids []clustermap.NodeID, _ error) {
	paths, err := d.listDiscardedStates()
	for _, path := range paths {
		identity := &pb.NodeIdentity{}
		if statefile.Read(d.filesystem, filepath.Join(path, identityFileName), identityMagic, identity) != nil {
			identity.NodeId = uint64(unknownNodeID)
		}
		ids = append(ids, clustermap.NodeID(identity.NodeId))
	}
	return ids, err
}

func (d *dataDirectory) redactDiscardedState(ctx context.Context, redactor *replica.Redactor) error {
	paths, err := d.listDiscardedStates()
	if salvaged := d.loadSalvagedLog(); changelog.RedactSalvagedLog(salvaged, redactor.RedactEntry) {
		err = errors.Join(err, d.saveSalvagedLog(salvaged))
	}
	for _, path := range paths {
		log := changelog.DiscardedLog{FS: d.filesystem, Directory: filepath.Join(path, logName)}
		err = errors.Join(err, redactor.RedactIdentity(ctx, filepath.Join(path, replicasName), log))
	}
	return err
}

func (d *dataDirectory) deleteDiscardedState() error {
	return d.filesystem.RemoveAll(filepath.Join(d.root, discardedName))
}

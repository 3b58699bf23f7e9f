package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// The entries of a data directory. docs/development/formats/node.md describes them.
const (
	lockFileName     = "LOCK"
	mapFileName      = "cluster-map"
	mapDeltaFileName = "cluster-map-delta"
	probeFileName    = "disk-probe"
	stateName        = "state"
	rescuedName      = "rescued"
	discardedName    = "discarded"
	// Under discardedName.
	salvagedLogName = "salvaged-log"

	// Under stateName, so that one rename discards an identity with all its data.
	identityFileName = "identity"
	controlFileName  = "control"
	logName          = "log"
	replicasName     = "replicas"
)

const (
	identityMagic    statefile.Magic = "GSID"
	mapMagic         statefile.Magic = "GSCM"
	mapDeltaMagic    statefile.Magic = "GSMD"
	salvagedLogMagic statefile.Magic = "GSSL"
)

// dataDirectory is a node's locked data directory.
type dataDirectory struct {
	filesystem vfs.FS
	root       string
	lock       io.Closer
	logger     *slog.Logger
	// savedMap is the map that this process last wrote whole.
	savedMap *pb.ClusterMap
	probes   singleflight.Group
}

func openDataDirectory(filesystem vfs.FS, root string, logger *slog.Logger) (*dataDirectory, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	if err := statefile.CreateDirectory(filesystem, root); err != nil {
		return nil, err
	}
	lock, err := filesystem.Lock(filepath.Join(root, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s, which another node may be using: %w", root, err)
	}
	return &dataDirectory{filesystem: filesystem, root: root, lock: lock, logger: logger}, nil
}

// closeDirectory waits for a running probe, and releases the lock.
func (d *dataDirectory) closeDirectory() error {
	<-d.probes.DoChan("", func() (any, error) { return struct{}{}, nil })
	return d.lock.Close()
}

func (d *dataDirectory) getStatePath(name string) string {
	return filepath.Join(d.root, stateName, name)
}

// loadIdentity returns the identity that the data belongs to, or else a new one with no data.
//
// An identity that has not joined does not survive a restart. Otherwise a copy of the directory
// from before `init` could return as a voter that remembers nothing of its groups.
func (d *dataDirectory) loadIdentity() (*pb.NodeIdentity, error) {
	identity := &pb.NodeIdentity{}
	err := statefile.Read(d.filesystem, d.getStatePath(identityFileName), identityMagic, identity)
	switch {
	case err == nil && identity.Joined:
		return identity, nil
	case errors.Is(err, statefile.ErrCorrupt) && !isReadError(err):
		d.logger.Error("the identity file is corrupt", "error", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	if err := d.discardState(); err != nil {
		return nil, err
	}
	if err := statefile.CreateDirectory(d.filesystem, filepath.Join(d.root, stateName)); err != nil {
		return nil, err
	}
	identity = &pb.NodeIdentity{NodeId: uint64(changelog.NewNodeID())}
	return identity, d.saveIdentity(identity)
}

// loadClusterID returns 0 if there is no identity that loadIdentity would keep, or if an earlier version wrote it.
func (d *dataDirectory) loadClusterID() (uint64, error) {
	identity := &pb.NodeIdentity{}
	err := statefile.Read(d.filesystem, d.getStatePath(identityFileName), identityMagic, identity)
	if errors.Is(err, statefile.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return identity.ClusterId, err
}

func (d *dataDirectory) saveIdentity(identity *pb.NodeIdentity) error {
	return statefile.Write(d.filesystem, d.getStatePath(identityFileName), identityMagic, identity)
}

// discardState moves the identity and its data aside, if there are any. They may hold the last
// copy of acknowledged writes, so only deleteDiscardedState deletes them.
func (d *dataDirectory) discardState() error {
	source, parent := filepath.Join(d.root, stateName), filepath.Join(d.root, discardedName)
	if _, err := d.filesystem.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := statefile.CreateDirectory(d.filesystem, parent); err != nil {
		return err
	}
	for number := 1; ; number++ {
		target := filepath.Join(parent, fmt.Sprint(number))
		if _, err := d.filesystem.Stat(target); err == nil {
			continue
		}
		if err := d.filesystem.Rename(source, target); err != nil {
			return err
		}
		d.logger.Warn("moved the previous identity's data aside", "path", target)
		return errors.Join(statefile.SyncDirectory(d.filesystem, parent), statefile.SyncDirectory(d.filesystem, d.root))
	}
}

// discardCorruptState is discardState, and keeps what the other voters' proofs need from the log. That
// is stored only once the identity cannot run again.
func (d *dataDirectory) discardCorruptState(markDirectory string) error {
	var salvaged *pb.RaftSalvagedLog
	identity := &pb.NodeIdentity{}
	err := statefile.Read(d.filesystem, d.getStatePath(identityFileName), identityMagic, identity)
	if err == nil {
		salvaged, err = changelog.SalvageLog(d.filesystem, d.getStatePath(logName), markDirectory, changelog.NodeID(identity.NodeId))
	}
	if err := d.discardState(); err != nil {
		return err
	}
	if err == nil {
		err = d.saveSalvagedLog(salvaged)
	}
	if err != nil {
		d.logger.Warn("cannot salvage the log: other voters must not reboot until this node is replaced", "error", err)
	}
	return nil
}

func (d *dataDirectory) saveSalvagedLog(salvaged *pb.RaftSalvagedLog) error {
	return statefile.Write(d.filesystem, filepath.Join(d.root, discardedName, salvagedLogName), salvagedLogMagic, salvaged)
}

// loadSalvagedLog returns nil if there is none, or if it is unreadable.
func (d *dataDirectory) loadSalvagedLog() *pb.RaftSalvagedLog {
	salvaged := &pb.RaftSalvagedLog{}
	if statefile.Read(d.filesystem, filepath.Join(d.root, discardedName, salvagedLogName), salvagedLogMagic, salvaged) != nil {
		return nil
	}
	return salvaged
}

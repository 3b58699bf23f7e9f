package node

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// The map is written whole once the delta from the last whole one exceeds 1/maxDeltaDivisor of it. If
// every node wrote it for every version, a rollback's writes would grow with the square of the cluster.
const maxDeltaDivisor = 8

// loadMap returns nil if there is no intact copy of the map, which other nodes can then supply.
func (d *dataDirectory) loadMap() (*pb.ClusterMap, error) {
	base, delta := &pb.ClusterMap{}, &pb.MapDelta{}
	if isFound, err := d.readMapFile(mapFileName, mapMagic, base); !isFound {
		return nil, err
	}
	if isFound, err := d.readMapFile(mapDeltaFileName, mapDeltaMagic, delta); !isFound {
		return base, err
	}
	// A crash can leave the delta of an earlier base.
	if next, err := clustermap.ApplyDelta(base, delta); err == nil {
		return next, nil
	}
	return base, nil
}

// readMapFile treats a corrupt file as absent.
func (d *dataDirectory) readMapFile(name string, magic statefile.Magic, message statefile.Message) (isFound bool, err error) {
	switch err = statefile.Read(d.filesystem, filepath.Join(d.root, name), magic, message); {
	case errors.Is(err, statefile.ErrCorrupt):
		d.logger.Warn("ignoring the stored cluster map", "error", err)
		return false, nil
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	}
	return err == nil, err
}

// saveMap must not be called concurrently.
func (d *dataDirectory) saveMap(encoded *pb.ClusterMap) error {
	deltaPath := filepath.Join(d.root, mapDeltaFileName)
	if d.savedMap != nil {
		if delta := clustermap.ComputeDelta(d.savedMap, encoded); delta.SizeVT() <= encoded.SizeVT()/maxDeltaDivisor {
			return statefile.Write(d.filesystem, deltaPath, mapDeltaMagic, delta)
		}
	}
	// A write that fails may still have replaced the file.
	d.savedMap = nil
	if err := statefile.Write(d.filesystem, filepath.Join(d.root, mapFileName), mapMagic, encoded); err != nil {
		return err
	}
	d.savedMap = encoded
	return d.filesystem.RemoveAll(deltaPath)
}

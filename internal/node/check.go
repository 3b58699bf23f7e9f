package node

import (
	"context"
	"errors"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// CheckNode implements pb.NodeServer.
func (m *member) CheckNode(ctx context.Context, request *pb.CheckNodeRequest) (*pb.CheckNodeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, clustermap.CheckTimeout)
	defer cancel()
	response := &pb.CheckNodeResponse{}
	var mutex sync.Mutex
	var checks sync.WaitGroup
	for _, id := range request.PeerNodeIds {
		checks.Go(func() {
			if !m.tryReachNode(ctx, clustermap.NodeID(id)) {
				mutex.Lock()
				defer mutex.Unlock()
				response.UnreachableNodeIds = append(response.UnreachableNodeIds, id)
			}
		})
	}
	// Concurrent checks share one write, so a stalled disk blocks only one goroutine.
	select {
	case result := <-m.directory.probes.DoChan("", func() (any, error) { return nil, m.directory.writeProbeFile() }):
		// A full disk has its own reports.
		response.IsDiskStalled = result.Err != nil && !diskspace.IsFull(result.Err)
	case <-ctx.Done():
		response.IsDiskStalled = true
	}
	checks.Wait()
	return response, nil
}

// tryReachNode reports whether the node answers directly before ctx ends.
func (m *member) tryReachNode(ctx context.Context, id clustermap.NodeID) bool {
	for {
		address, found := m.resolveAddress(changelog.NodeID(id))
		if found && (clustermap.Node{ID: id, Address: address}).IsReachable(ctx, m.pool, nil) {
			return true
		}
		if !ctxtime.TrySleep(ctx, commandRetryDelay) {
			return false
		}
	}
}

func (d *dataDirectory) writeProbeFile() error {
	file, err := d.filesystem.OpenReadWrite(filepath.Join(d.root, probeFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

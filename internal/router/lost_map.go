package router

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// supersedeMap has the control group record lost, and adopts the resulting map.
func (s *server) supersedeMap(ctx context.Context, lost *pb.ClusterMap) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	next, err := callControl(ctx, s, pb.ControlClient.SupersedeMap, lost)
	if err == nil {
		err = s.watcher.OfferMap(next)
	}
	s.logger.Warn("replacing a cluster map from before a restore of the disks or a recovery", "version", lost.Version, "error", err)
	return err
}

// reportOvertakenMaps calls supersedeMap for each lost map that the watcher replaces because of its lower version, until ctx ends.
// A recovery may not have got this router's map, and with it the last revocations of tokens and the last rollback.
func (s *server) reportOvertakenMaps(ctx context.Context) {
	for previous := (*pb.ClusterMap)(nil); ; {
		current, err := s.watcher.WaitForMap(ctx, previous.GetVersion())
		if err == nil && previous != nil && clustermap.MayUndoChanges(current.Encoded, previous) && current.Encoded.SupersededNonce != previous.Nonce {
			err = ctxtime.RetryUntilSuccess(ctx, time.Second, func() error { return s.supersedeMap(ctx, previous) })
		}
		if err != nil {
			return
		}
		previous = current.Encoded
	}
}

package router

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// committedMapTimeout bounds waitForCommittedChange, which needs one round trip to any member of the control group.
const committedMapTimeout = 2 * time.Second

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
	for ctx.Err() == nil {
		_, changed := s.watcher.SubscribeToMap()
		for _, lost := range s.watcher.TakeOvertakenMaps() {
			_ = ctxtime.RetryUntilSuccess(ctx, time.Second, func() error { return s.supersedeMap(ctx, lost) }) // It fails only once ctx has ended.
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// waitForCommittedChange returns nil once the watcher's map has a change that the control group has committed. That precedes the change's
// acknowledgment, so that this router can restore it after a recovery. The watcher's own poll may be waiting for a dead or silent node.
func (s *server) waitForCommittedChange(ctx context.Context, hasChange func(*pb.ClusterMap) bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, committedMapTimeout)
	defer cancel()
	for current := s.watcher.GetMap(); !hasChange(current.Encoded); {
		if current, err = s.watcher.FetchNewerMap(ctx, current); err != nil {
			return apierror.New(apierror.Unavailable, "the change is committed, but the router has not received its cluster map: repeat the request")
		}
	}
	return nil
}

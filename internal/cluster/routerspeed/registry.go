// Package routerspeed finds the routers that stall much more than the others, so that a load balancer can leave them.
// Each is compared with the median, so at most half of them are slow at a time. journal/slow-routers.md has the measurements.
package routerspeed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// reportLifetime is how long a node keeps a router's stall share, and a router the median.
const reportLifetime = 5 * time.Second

// Registry implements pb.RouterSpeedServer.
type Registry struct {
	pb.UnimplementedRouterSpeedServer

	mutex   sync.Mutex
	reports map[uint64]report
}

type report struct {
	stallShare  float64
	receiveTime time.Time
}

// NewRegistry returns a Registry without reports.
func NewRegistry() *Registry { return &Registry{reports: map[uint64]report{}} }

// ExchangeStallShare implements pb.RouterSpeedServer.
func (r *Registry) ExchangeStallShare(_ context.Context, request *pb.StallShareRequest) (*pb.StallShareResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	r.reports[request.RouterId] = report{request.StallShare, now}
	shares := make([]float64, 0, len(r.reports))
	for routerID, reported := range r.reports {
		if now.Sub(reported.receiveTime) > reportLifetime {
			delete(r.reports, routerID)
		} else {
			shares = append(shares, reported.stallShare)
		}
	}
	slices.Sort(shares)
	return &pb.StallShareResponse{MedianStallShare: shares[(len(shares)-1)/2]}, nil
}

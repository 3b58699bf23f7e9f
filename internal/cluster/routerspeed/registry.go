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
	reports map[uint64]registeredReport
}

type registeredReport struct {
	report
	isSlow bool
	// slowTime is when the router last failed the check. A load balancer needs a few seconds to use it again.
	slowTime time.Time
}

type report struct {
	stallShare  float64
	receiveTime time.Time
}

// NewRegistry returns a Registry without reports.
func NewRegistry() *Registry { return &Registry{reports: map[uint64]registeredReport{}} }

// ExchangeStallShare implements pb.RouterSpeedServer.
func (r *Registry) ExchangeStallShare(_ context.Context, request *pb.StallShareRequest) (*pb.StallShareResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	shares := append(make([]float64, 0, len(r.reports)+1), request.StallShare)
	for routerID, reported := range r.reports {
		switch {
		case routerID == request.RouterId:
		case now.Sub(reported.receiveTime) > reportLifetime:
			delete(r.reports, routerID)
		case now.Sub(reported.slowTime) <= reportLifetime:
			// A removed router is idle. Its low share would fail the routers that have its load.
			shares = append(shares, 1)
		default:
			shares = append(shares, reported.stallShare)
		}
	}
	slices.Sort(shares)
	median, previous := shares[(len(shares)-1)/2], r.reports[request.RouterId]
	current := registeredReport{report{request.StallShare, now}, isSlow(request.StallShare, median), previous.slowTime}
	if current.isSlow || previous.isSlow {
		current.slowTime = now
	}
	r.reports[request.RouterId] = current
	return &pb.StallShareResponse{MedianStallShare: median}, nil
}

package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// A follower whose indexing lags tells its leader. The leader admits text only while a majority of the voters
// keeps up, so a fresh one remains after any failure that the partition survives. It also yields if only it lags.
const (
	lagReportInterval = 250 * time.Millisecond
	lagReportLifetime = 2 * time.Second
)

type receivedLagReport struct {
	*pb.IndexingLagReport
	receiveTime time.Time
}

// lagReports holds the last report of each follower.
type lagReports struct {
	mutex  sync.Mutex
	byNode map[changelog.NodeID]receivedLagReport
	// voters is current as of the last lagReportInterval.
	voters []changelog.NodeID

	// isSending is set during this replica's own report. wasLagging means that the last one was not empty.
	isSending  atomic.Bool
	wasLagging bool
	// hasAppliedBatch is set by each record of several operations, and cleared in each lagReportInterval.
	hasAppliedBatch atomic.Bool
}

func (l *lagReports) addReport(report *pb.IndexingLagReport, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byNode == nil {
		l.byNode = map[changelog.NodeID]receivedLagReport{}
	}
	l.byNode[changelog.NodeID(report.NodeId)] = receivedLagReport{report, now}
}

// refreshReports deletes the expired reports, and returns the largest lag in each other one.
func (l *lagReports) refreshReports(voters []changelog.NodeID, now time.Time) map[changelog.NodeID]time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.voters = voters
	maps.DeleteFunc(l.byNode, func(_ changelog.NodeID, report receivedLagReport) bool {
		return now.Sub(report.receiveTime) > lagReportLifetime
	})
	lags := map[changelog.NodeID]time.Duration{}
	for node, report := range l.byNode {
		lags[node] = getMaxLag(report.IndexingLagReport)
	}
	return lags
}

// getMajorityLag returns the lag of org that a majority of the voters has reported.
func (l *lagReports) getMajorityLag(org string) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.byNode) == 0 || len(l.voters) == 0 {
		return 0
	}
	lags := make([]int64, len(l.voters))
	for i, voter := range l.voters {
		lags[i] = max(l.byNode[voter].GetQueueNanoseconds(), l.byNode[voter].GetOrgNanoseconds()[org])
	}
	slices.Sort(lags)
	return time.Duration(lags[(len(lags)-1)/2])
}

func getMaxLag(report *pb.IndexingLagReport) time.Duration {
	return time.Duration(slices.Max(slices.AppendSeq([]int64{report.QueueNanoseconds}, maps.Values(report.OrgNanoseconds))))
}

// ReportIndexingLag implements pb.PeerStoreServer.
func (s *writeService) ReportIndexingLag(_ context.Context, report *pb.IndexingLagReport) (*pb.IndexingLagReceipt, error) {
	return serveRequest(s.host, report.PartitionId, func(r *replica, _ *changelog.Group) (*pb.IndexingLagReceipt, error) {
		if r.lags.addReport(report, time.Now()); report.NeedsBulkPacing {
			s.config.Pressure.ReportRemoteSearches(report.AreSearchesDelayed)
		}
		return &pb.IndexingLagReceipt{}, nil
	})
}

func (s *writeService) runLagReports() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		select {
		case <-s.stop:
			return
		case <-time.After(lagReportInterval):
		}
		queueDelay := s.indexer.GetRoundDelay()
		if s.indexer.IsHeapFull() {
			queueDelay = max(queueDelay, 2*maxLagForEdits)
		}
		for _, r := range s.getReplicas() {
			current, group := r.state.Load(), s.config.GetGroup(changelog.GroupID(r.id))
			if current == nil || group == nil {
				continue
			}
			report, status := r.measureIndexingLag(current, queueDelay), group.GetStatus()
			lags, ownLag := r.lags.refreshReports(status.Voters, time.Now()), getMaxLag(report)
			lags[s.config.NodeID] = ownLag
			group.SetIndexingLags(lags)
			load := s.config.Pressure.GetState()
			report.NeedsBulkPacing, report.AreSearchesDelayed = r.lags.hasAppliedBatch.Swap(false) && load.HasSearches, load.AreSearchesDelayed
			if (ownLag > 0 || r.lags.wasLagging || report.NeedsBulkPacing) && !status.IsLeader && status.Leader != 0 && r.lags.isSending.CompareAndSwap(false, true) {
				r.lags.wasLagging = ownLag > 0
				s.storeUsers.Go(func() { r.sendLagReport(ctx, status.Leader, report) })
			}
		}
	}
}

func (r *replica) measureIndexingLag(current *state, queueDelay time.Duration) *pb.IndexingLagReport {
	report := &pb.IndexingLagReport{PartitionId: uint32(r.id), NodeId: uint64(r.registry.config.NodeID), OrgNanoseconds: map[string]int64{}}
	if queueDelay > maxUnpacedLag {
		report.QueueNanoseconds = int64(queueDelay)
	}
	for _, g := range current.indexes {
		if settings := g.GetSettings(); settings.Ready {
			g.VisitReplayLags(func(org string, lag time.Duration) {
				if lag > maxUnpacedLag && settings.IsReadyFor(org) {
					report.OrgNanoseconds[org] = max(report.OrgNanoseconds[org], int64(lag))
				}
			})
		}
	}
	return report
}

func (r *replica) sendLagReport(ctx context.Context, leader changelog.NodeID, report *pb.IndexingLagReport) {
	defer r.lags.isSending.Store(false)
	ctx, cancel := context.WithTimeout(ctx, lagReportLifetime)
	defer cancel()
	connection, err := r.registry.config.DialNode(leader, transport.BulkTraffic)
	if err == nil {
		_, err = pb.NewPeerStoreClient(connection).ReportIndexingLag(ctx, report)
	}
	if err != nil {
		r.registry.config.Logger.Debug("cannot report the indexing lag", "partition", r.id, "error", err)
	}
}

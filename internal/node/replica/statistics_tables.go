package replica

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/statistics"
)

const (
	// tableCheckInterval is also how long a follower leaves a missing table to its leader.
	tableCheckInterval = 500 * time.Millisecond
	// Every checksPerDocumentScan-th check looks for the tables that have drifted by less than a factor of 2.
	checksPerDocumentScan = 20
	// The next attempt on a table waits tableRestFactor times as long as the last one took.
	tableRestFactor = 4
)

// tableService builds the tables of statistics that a node's replicas need, and writes them to their logs.
type tableService struct {
	*host
	// missed signals that a build or a gate is waiting for a table.
	missed chan struct{}

	attemptMutex sync.Mutex
	// startTimes has the time from which the node may work on each table that is due. It is zero during an attempt.
	startTimes map[statistics.Key]time.Time
}

func newTableService(shared *host) *tableService {
	return &tableService{host: shared, missed: make(chan struct{}, 1), startTimes: map[statistics.Key]time.Time{}}
}

// listTables omits the organizations that are being restored, which take no writes.
func (s *tableService) listTables(current *state, generations composite.Generations) (tables []statistics.Table) {
	minDocumentCount := cmp.Or(s.config.MinTableDocumentCount, statistics.DefaultMinDocumentCount)
	partition := statistics.Partition{Keys: current.keys, Documents: current.catalog, Generations: generations, MinDocumentCount: minDocumentCount}
	for _, table := range partition.ListTables() {
		if !current.closedScopes.Contains(table.Org) {
			tables = append(tables, table)
		}
	}
	return tables
}

// findMissingTable returns an organization that lacks its table for g, or "".
func (s *tableService) findMissingTable(current *state, g *composite.Generation) (org string) {
	for _, table := range s.listTables(current, composite.Generations{generation.ID(g.GetSettings().Id): g}) {
		if table.Current == nil {
			select {
			case s.missed <- struct{}{}:
			default:
			}
			return table.Org
		}
	}
	return ""
}

func (s *tableService) runTableChecks() {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ticker := time.NewTicker(tableCheckInterval)
	defer ticker.Stop()
	for tickCount := 0; ; {
		scansDocuments := false
		select {
		case <-s.stop:
			return
		case <-s.missed:
		case <-ticker.C:
			tickCount++
			scansDocuments = tickCount%checksPerDocumentScan == 0
		}
		s.startAttempts(ctx, &attempts, scansDocuments)
	}
}

// startAttempts leaves the tables that exist to the leaders. Any replica builds a missing one, so that no cutover waits for one machine.
func (s *tableService) startAttempts(ctx context.Context, attempts *sync.WaitGroup, scansDocuments bool) {
	isDue := map[statistics.Key]bool{}
	for _, r := range s.getReplicas() {
		current, err := r.getState()
		group := s.config.GetGroup(changelog.GroupID(r.id))
		if err != nil || group == nil {
			continue
		}
		for _, table := range s.listTables(current, current.generations) {
			isLeader := group.GetStatus().IsLeader
			if !isLeader && table.Current != nil || !table.IsDue(scansDocuments) || !table.CanBuild(isLeader) {
				continue
			}
			if isDue[table.Key] = true; s.claimAttempt(table.Key, isLeader) {
				attempts.Go(func() { s.runAttempt(ctx, r, group, &table) })
			}
		}
	}
	s.attemptMutex.Lock()
	defer s.attemptMutex.Unlock()
	maps.DeleteFunc(s.startTimes, func(key statistics.Key, start time.Time) bool {
		return !isDue[key] && !start.IsZero() && time.Now().After(start)
	})
}

// claimAttempt reports whether the caller must start runAttempt.
func (s *tableService) claimAttempt(key statistics.Key, isLeader bool) bool {
	s.attemptMutex.Lock()
	defer s.attemptMutex.Unlock()
	start, isKnown := s.startTimes[key]
	if !isKnown && !isLeader {
		s.startTimes[key] = time.Now().Add(tableCheckInterval)
	}
	mayStart := !isKnown && isLeader || !start.IsZero() && time.Now().After(start)
	if mayStart {
		s.startTimes[key] = time.Time{}
	}
	return mayStart
}

func (s *tableService) runAttempt(ctx context.Context, r *replica, group *changelog.Group, table *statistics.Table) {
	request := &pb.WriteStatisticsTableRequest{PartitionId: uint32(r.id)}
	var err error
	var duration time.Duration
	s.indexer.RunInBackground(func() {
		start := time.Now()
		// Another replica may have written the table during the wait for a turn.
		if err = ctx.Err(); err == nil && r.hasTable(table) {
			request.Operation, err = table.BuildOperation(ctx)
		}
		duration = time.Since(start)
	})
	if request.Operation != nil {
		err = s.sendToLeader(ctx, group.GetStatus(), request)
	}
	s.config.Logger.Debug("attempted a table of statistics", "partition", r.id, "bytes", request.SizeVT(), "duration", duration, "error", err)
	s.attemptMutex.Lock()
	defer s.attemptMutex.Unlock()
	s.startTimes[table.Key] = time.Now().Add(max(tableRestFactor*duration, tableCheckInterval/tableRestFactor))
}

// hasTable reports whether table.Current is still the replica's.
func (r *replica) hasTable(table *statistics.Table) bool {
	current := r.state.Load()
	return current != nil && current.catalog.GetView(table.Org).FindStatisticsTable(uint64(table.Index.ID), table.Index.UUID) == table.Current
}

func (s *tableService) sendToLeader(ctx context.Context, status changelog.GroupStatus, request *pb.WriteStatisticsTableRequest) error {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	if status.IsLeader || status.Leader == 0 {
		_, err := s.WriteStatisticsTable(ctx, request)
		return err
	}
	leader, err := s.config.dialPeer(status.Leader)
	if err == nil {
		_, err = leader.WriteStatisticsTable(ctx, request)
	}
	return err
}

// WriteStatisticsTable implements pb.PeerStoreServer. The record is urgent because overload must not block a cutover.
func (s *tableService) WriteStatisticsTable(ctx context.Context, request *pb.WriteStatisticsTableRequest) (*pb.WriteStatisticsTableResponse, error) {
	if kind := request.Operation.GetKind(); kind != pb.OperationKind_OPERATION_KIND_SET_STATISTICS_TABLE {
		return nil, apierror.New(apierror.InvalidRequest, "operation kind is %s, expected SET_STATISTICS_TABLE", kind)
	}
	return serveRequest(s.host, request.PartitionId, func(r *replica, group *changelog.Group) (*pb.WriteStatisticsTableResponse, error) {
		record, recoveryNumber := &pb.Record{Operations: []*pb.Operation{request.Operation}}, group.GetRecoveryNumber()
		current := r.state.Load()
		if err := cmp.Or(checkRecoveryConfiguration(current, recoveryNumber), r.checkRecord(current, record)); err != nil {
			return nil, err
		}
		_, err := r.proposeCheckedRecord(ctx, group, record, changelog.ClassUrgent, recoveryNumber)
		return &pb.WriteStatisticsTableResponse{}, err
	})
}

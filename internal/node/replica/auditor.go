package replica

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

// The digests of the log cover records and their results, but not a register that changes without a record. So each leader
// periodically makes its replicas run the gate's comparison, and compares their registers. journal/periodic-audit.md has the cost.
const (
	// DefaultAuditInterval separates the audits of one partition.
	DefaultAuditInterval = time.Hour
	// auditRetryDelay follows an audit that has failed, or was interrupted.
	auditRetryDelay = time.Minute
	// auditTimeout keeps a paused node from delaying the audits of other partitions for long.
	auditTimeout = 10 * time.Minute
)

// RunAudits audits each partition that this node leads once in each interval, one at a time, until ctx ends. It must return
// before Close is called.
func (s *Service) RunAudits(ctx context.Context, interval time.Duration) {
	retryDelay, earliestTimes := min(auditRetryDelay, interval), map[*replica]time.Time{}
	for ctxtime.TrySleep(ctx, retryDelay/4) {
		maps.DeleteFunc(earliestTimes, func(r *replica, _ time.Time) bool { return s.getReplica(r.id) != r })
		for _, r := range s.getReplicas() {
			if earliestTimes[r].IsZero() {
				// That spreads the partitions over the interval, and leaves a node that has just started alone.
				earliestTimes[r] = time.Now().Add(interval/4 + rand.N(interval*3/4))
			}
			group, last := s.config.GetGroup(changelog.GroupID(r.id)), r.getLastAudit()
			isDue := time.Now().After(earliestTimes[r]) && (last.failure != "" || time.Since(last.time) >= interval)
			if !isDue || group == nil || !group.GetStatus().IsLeader || group.LacksSpace() {
				continue
			}
			if err := s.auditPartition(ctx, r, group.GetStatus()); err != nil {
				s.config.Logger.Debug("cannot audit a partition", "partition", r.id, "error", err)
			}
			earliestTimes[r] = time.Now().Add(retryDelay)
		}
	}
}

func (s *Service) auditPartition(ctx context.Context, r *replica, status changelog.GroupStatus) error {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	request := &pb.AuditReplicaRequest{PartitionId: uint32(r.id), VerificationId: rand.Uint64() | 1}
	record, err := s.Append(ctx, &pb.AppendRequest{PartitionId: request.PartitionId, VerificationId: request.VerificationId})
	if err != nil {
		return err
	}
	request.Timestamp = record.Timestamp
	responses := s.config.auditReplicas(ctx, slices.Concat(status.Voters, status.Learners), request)
	digests := map[changelog.NodeID]uint64{}
	for node, response := range responses {
		if digests[node] = response.RegisterDigest; response.HasFailed {
			// The replica has repaired itself, which an early audit confirms.
			r.lastAudit.Store(&auditResult{failure: r.getLastAudit().failure})
		}
	}
	outvoted, isDecided := findOutvotedNodes(digests, status.Voters)
	if len(outvoted) > 0 || !isDecided {
		s.reportAuditFailure(r, fmt.Sprintf("the digests of the replicas' registers differ: %x", digests))
	}
	if !isDecided {
		r.lastAudit.Store(&auditResult{time.Now(), "its registers differ from another replica's, and no majority of the voters has equal ones"})
	}
	if len(outvoted) == 0 {
		return nil
	}
	_, err = serveRequest(s.host, request.PartitionId, func(_ *replica, group *changelog.Group) (*applyResult, error) {
		return r.proposeRecord(ctx, group, &pb.Record{OutvotedNodeIds: outvoted}, changelog.ClassUrgent)
	})
	return err
}

// auditReplicas omits the nodes that do not finish their audit. Their state shows why.
func (c *Config) auditReplicas(ctx context.Context, nodes []changelog.NodeID, request *pb.AuditReplicaRequest) map[changelog.NodeID]*pb.AuditReplicaResponse {
	responses := map[changelog.NodeID]*pb.AuditReplicaResponse{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			connection, err := c.DialNode(node, transport.BulkTraffic)
			if err != nil {
				return
			}
			if response, err := pb.NewPeerStoreClient(connection).AuditReplica(ctx, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[node] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// findOutvotedNodes returns the nodes whose digest differs from that of a majority of voters. isDecided is false if
// the digests differ without such a majority.
func findOutvotedNodes(digests map[changelog.NodeID]uint64, voters []changelog.NodeID) (outvoted []uint64, isDecided bool) {
	voteCounts := map[uint64]int{}
	for node, digest := range digests {
		if slices.Contains(voters, node) {
			voteCounts[digest]++
		}
	}
	for node, digest := range digests {
		if voteCounts[digest] <= len(voters)/2 {
			outvoted = append(outvoted, uint64(node))
		}
	}
	if len(outvoted) == len(digests) {
		return nil, len(slices.Compact(slices.Collect(maps.Values(digests)))) <= 1
	}
	return outvoted, true
}

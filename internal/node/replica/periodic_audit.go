package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// auditSleepFactor limits a periodic audit to a tenth of one core.
	auditSleepFactor = 9
	// auditWatermarkTimeout is how long an audit waits for its record to be applied and indexed.
	auditWatermarkTimeout = 4 * time.Second
	auditPollInterval     = 20 * time.Millisecond
)

// auditResult is the outcome of a replica's last periodic audit.
type auditResult struct {
	time time.Time
	// failure is empty if everything matched.
	failure string
}

func (r *replica) getLastAudit() auditResult { return *cmp.Or(r.lastAudit.Load(), &auditResult{}) }

// registerDigest sums the hashes of all registers of a partition, tombstones included. A nil one computes nothing.
// It omits rows without a value, since releases differ in whether they store those.
type registerDigest struct {
	sum    uint64
	buffer []byte
}

func (d *registerDigest) addDocument(document store.Document, acl catalog.Digest) {
	if d != nil && (document.GetVisibleVersion() != 0 || document.Acl.GetVersion() != 0) {
		d.addRegister(document.Key.OrgHash, document.Key.DocumentHash, uint64(document.Version), document.TextTimestamp, xxh3.Hash(document.TextDigest),
			uint64(document.GetVisibleVersion()), xxh3.Hash(document.GetVisibleAttributes()), uint64(document.Acl.GetVersion()), uint64(acl))
	}
}

func (d *registerDigest) addMembership(membership store.Membership, edge catalog.Digest) {
	if d != nil && (membership.Version != 0 || edge != 0) {
		d.addRegister(xxh3.HashString(membership.Org), xxh3.HashString(membership.Group), xxh3.HashString(membership.Principal), uint64(membership.Version), uint64(edge))
	}
}

func (d *registerDigest) addRegister(fields ...uint64) {
	d.buffer = d.buffer[:0]
	for _, field := range fields {
		d.buffer = binary.LittleEndian.AppendUint64(d.buffer, field)
	}
	d.sum += xxh3.Hash(d.buffer)
}

// AuditReplica implements pb.PeerStoreServer. Unlike Verify, it takes no turn of the indexer's scheduler, so no gate waits for it.
func (s *Service) AuditReplica(ctx context.Context, request *pb.AuditReplicaRequest) (*pb.AuditReplicaResponse, error) {
	return serveRequest(s.host, request.PartitionId, func(r *replica, _ *changelog.Group) (*pb.AuditReplicaResponse, error) {
		timestamp := keyspace.Timestamp(request.Timestamp)
		generations := r.waitForReadyGenerations(ctx, timestamp)
		captured := r.checkpoints.takeCheckpoint(request.VerificationId, timestamp)
		if captured == nil {
			return nil, apierror.New(apierror.ReplicaNotReady, "partition %d has no state of audit %d on this node", r.id, request.VerificationId)
		}
		ctx, cancel := captured.snapshot.WatchInterruption(ctx)
		defer cancel()
		audit := &audit{checkpoint: captured, generations: generations, registers: &registerDigest{}}
		audit.yielder.SleepFactor = auditSleepFactor
		if err := s.finishAudit(r, audit, audit.compareAll(ctx)); err != nil {
			return nil, err
		}
		failure := strings.ToValidUTF8(strings.Trim(audit.documents.String()+"; "+audit.permissions.String(), "; "), "\uFFFD")
		if r.lastAudit.Store(&auditResult{time.Now(), failure}); failure == "" {
			s.passedAuditCount.Add(1)
		} else {
			s.reportAuditFailure(r, failure)
		}
		return &pb.AuditReplicaResponse{RegisterDigest: audit.registers.sum, HasFailed: failure != ""}, nil
	})
}

// waitForReadyGenerations returns the ready generations that have reached timestamp within auditWatermarkTimeout.
func (r *replica) waitForReadyGenerations(ctx context.Context, timestamp keyspace.Timestamp) (reached []*composite.Generation) {
	ctx, cancel := context.WithTimeout(ctx, auditWatermarkTimeout)
	defer cancel()
	for isWaiting := true; isWaiting && ctxtime.TrySleep(ctx, auditPollInterval); {
		current := r.state.Load()
		if current == nil || current.clock < timestamp {
			continue
		}
		reached, isWaiting = nil, false
		for _, g := range current.generations {
			if settings := g.GetSettings(); !settings.Ready || settings.Paused {
				continue
			}
			if g.GetBacklog().IsAfter(timestamp) {
				reached = append(reached, g)
			} else {
				isWaiting = true
			}
		}
	}
	return reached
}

func (s *Service) reportAuditFailure(r *replica, failure string) {
	s.failedAuditCount.Add(1)
	s.config.Logger.Error("the periodic audit has found a difference", "partition", r.id, "failure", failure)
}

// GetAuditCounts returns the numbers of periodic audits of this node's replicas since it started.
func (s *Service) GetAuditCounts() (passedCount, failedCount uint64) {
	return s.passedAuditCount.Load(), s.failedAuditCount.Load()
}

package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// Raft assumes that equal log positions hold equal records, and that applying them gives equal results. Each replica
// hashes both into a chain, and compares it with those of the voters. After a difference, only a majority answers.
const (
	digestInterval = time.Second
	// Busy replicas are rarely at one index. So each also keeps the digests of the last records at which the
	// partition's clock changed above its lowest checkpointClockBits, which is about once a second.
	checkpointClockBits = 30
	maxDigestCount      = 5
)

// digestLog holds the recent digests of a replica.
type digestLog struct {
	mutex  sync.Mutex
	recent pb.DigestList
	// clock is that of the last digest, which the next one replaces unless isCheckpoint is set.
	clock        uint64
	isCheckpoint bool
	comparisons  map[changelog.NodeID]comparison
}

// comparison is the last index at which another replica had an equal digest, or the first at which it did not.
type comparison struct {
	index   uint64
	isEqual bool
}

func (r *replica) extendDigest(batch *store.Batch, values ...uint64) {
	if batch.RecordVersion == 0 {
		return
	}
	encoded := make([]byte, 0, 32)
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	r.stored.Digest = xxh3.HashSeed(encoded, r.stored.Digest)
}

// resetDigests must follow a replacement of r.stored.
func (r *replica) resetDigests() {
	l := &r.digests
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recent.Indexes, l.recent.Digests = []uint64{r.stored.AppliedIndex}, []uint64{r.stored.Digest}
	l.clock, l.isCheckpoint, l.comparisons = r.stored.Clock, false, map[changelog.NodeID]comparison{}
	r.isDiverged.Store(r.stored.IsDiverged)
}

func (l *digestLog) addDigest(stored *pb.StoredPartition) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := len(l.recent.Indexes)
	if !l.isCheckpoint {
		end--
	}
	start := max(0, end+1-maxDigestCount)
	l.recent.Indexes = append(l.recent.Indexes[start:end], stored.AppliedIndex)
	l.recent.Digests = append(l.recent.Digests[start:end], stored.Digest)
	l.clock, l.isCheckpoint = stored.Clock, (stored.Clock^l.clock)>>checkpointClockBits != 0
}

func (l *digestLog) listDigests() *pb.DigestList {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recent.CloneVT()
}

// isConfirmedBy reports whether node has had the latest digest.
func (l *digestLog) isConfirmedBy(node changelog.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.comparisons[node] == comparison{l.recent.Indexes[len(l.recent.Indexes)-1], true}
}

// compareDigests records the comparison with node at the highest index that both have, if any.
func (l *digestLog) compareDigests(node changelog.NodeID, remote *pb.DigestList) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, index := range slices.Backward(l.recent.Indexes) {
		if j := slices.Index(remote.GetIndexes(), index); j >= 0 && j < len(remote.Digests) {
			previous, hasPrevious := l.comparisons[node]
			if isEqual := l.recent.Digests[i] == remote.Digests[j]; isEqual || !hasPrevious || previous.isEqual {
				l.comparisons[node] = comparison{index, isEqual}
			}
			return
		}
	}
}

// evaluateComparisons reports whether a voter differs, and whether a majority has been equal since.
func (l *digestLog) evaluateComparisons(self changelog.NodeID, voters []changelog.NodeID) (hasDifference, hasMajority bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var differenceIndex uint64
	for _, voter := range voters {
		if compared, found := l.comparisons[voter]; found && !compared.isEqual {
			hasDifference, differenceIndex = true, max(differenceIndex, compared.index)
		}
	}
	var equalCount int
	for _, voter := range voters {
		if compared := l.comparisons[voter]; voter == self || compared.isEqual && compared.index >= differenceIndex {
			equalCount++
		}
	}
	return hasDifference, equalCount > len(voters)/2
}

// updateDivergence stores the evaluation durably, so that a restart does not make a diverged replica answer.
func (r *replica) updateDivergence(voters []changelog.NodeID) error {
	config := &r.registry.config
	hasDifference, hasMajority := r.digests.evaluateComparisons(config.NodeID, voters)
	isDiverged := !hasMajority && (hasDifference || r.isDiverged.Load())
	if isDiverged == r.isDiverged.Load() {
		return nil
	}
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	if r.state.Load() == nil {
		return nil
	}
	if isDiverged {
		config.Logger.Error("the replica has diverged", "partition", r.id, "applied_index", r.stored.AppliedIndex)
	} else {
		config.Logger.Info("the replica equals a majority again", "partition", r.id)
	}
	r.stored.IsDiverged = isDiverged
	r.isDiverged.Store(isDiverged)
	batch := r.registry.store.NewBatch(r.id)
	return errors.Join(batch.Commit(r.stored), batch.Close(), r.registry.store.Sync())
}

func (s *Service) getVoters(id keyspace.PartitionID) []changelog.NodeID {
	if group := s.config.GetGroup(changelog.GroupID(id)); group != nil {
		return group.GetStatus().Voters
	}
	return nil
}

// GetDigests implements pb.DigestsServer.
func (s *Service) GetDigests(_ context.Context, request *pb.GetDigestsRequest) (*pb.GetDigestsResponse, error) {
	response := &pb.GetDigestsResponse{Partitions: map[uint32]*pb.DigestList{}}
	for _, id := range request.PartitionIds {
		if r := s.getReplica(keyspace.PartitionID(id)); r != nil && r.state.Load() != nil {
			response.Partitions[id] = r.digests.listDigests()
		}
	}
	return response, nil
}

// DetectDivergence compares the replicas with their voters until ctx ends. It must return before Close is called.
func (s *Service) DetectDivergence(ctx context.Context) {
	for ctxtime.TrySleep(ctx, digestInterval) {
		s.compareWithVoters(ctx)
		for _, r := range s.getReplicas() {
			if err := r.updateDivergence(s.getVoters(r.id)); err != nil {
				s.config.OnFatalError(err)
			}
		}
	}
}

// compareWithVoters makes at most one call to each node, and none for a partition that is idle.
func (s *Service) compareWithVoters(ctx context.Context) {
	partitionsByNode := map[changelog.NodeID][]uint32{}
	for _, r := range s.getReplicas() {
		for _, voter := range s.getVoters(r.id) {
			if voter != s.config.NodeID && !r.digests.isConfirmedBy(voter) {
				partitionsByNode[voter] = append(partitionsByNode[voter], uint32(r.id))
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, digestInterval)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for node, ids := range partitionsByNode {
		calls.Go(func() {
			connection, err := s.config.DialNode(node, transport.InteractiveTraffic)
			if err != nil {
				return
			}
			// After an error, the next interval repeats the call.
			response, _ := pb.NewDigestsClient(connection).GetDigests(ctx, &pb.GetDigestsRequest{PartitionIds: ids})
			for id, remote := range response.GetPartitions() {
				if r := s.getReplica(keyspace.PartitionID(id)); r != nil && r.state.Load() != nil {
					r.digests.compareDigests(node, remote)
				}
			}
		})
	}
}

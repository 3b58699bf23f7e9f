package backup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

func TestStreamsCoverTheScopeAndKeepTheOrderOfChunks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, chunkCount := range []int{0, 1, 10, 3 * maxChunkStreamCount} {
		var chunks []*pb.ChunkLocation
		for range chunkCount {
			first := random.Uint64N(10_000)
			keys := keyspace.Range{First: keyspace.Key{OrgHash: first}, Last: keyspace.Key{OrgHash: first + random.Uint64N(100)}}
			chunks = append(chunks, &pb.ChunkLocation{Chunk: &pb.ChunkInfo{Range: keys.Encode()}})
		}
		var ranges []keyspace.Range
		for _, stream := range divideIntoStreams(keyspace.FullRange, chunks) {
			expected := slices.DeleteFunc(slices.Clone(chunks), func(location *pb.ChunkLocation) bool {
				return !keyspace.DecodeRange(location.Chunk.Range).Overlaps(stream.keys)
			})
			require.True(t, slices.Equal(expected, stream.chunks), "the chunks of stream %s", stream.keys)
			ranges = append(ranges, stream.keys)
		}
		require.True(t, keyspace.FullRange.IsCoveredBy(ranges))
		require.LessOrEqual(t, len(ranges), maxChunkStreamCount)
	}
}

// Base 3 is complete before backup 5, and backup 7 has no parent.
func TestDamageAffectsOnlyTheBackupsThatNeedTheObject(t *testing.T) {
	for damaged, expected := range map[manifestName][]uint64{
		{}:                         {1, 2, 3, 4, 5, 6, 7},
		{repository.KindBackup, 2}: {1, 5, 6, 7},
		{repository.KindBackup, 3}: {1, 2, 7},
		{repository.KindBackup, 4}: {1, 2, 3, 7},
		{repository.KindBase, 3}:   {1, 2, 3, 4, 7},
	} {
		v := &verification{intact: map[manifestName]*pb.BackupManifest{{repository.KindBase, 3}: {}}}
		for index, firstSequence := range []uint64{1, 1, 1, 1, 3, 3, 7} {
			sequence := uint64(index + 1)
			v.intact[manifestName{repository.KindBackup, sequence}] = &pb.BackupManifest{CutId: sequence, ParentCutId: uint64(index % 6), FirstSequence: firstSequence}
		}
		delete(v.intact, damaged)
		require.Equal(t, expected, v.listRestorable(1, 1, 7), "damaged: %v", damaged)
	}
}

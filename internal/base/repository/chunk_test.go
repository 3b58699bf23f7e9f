package repository

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// interruptedBucket calls interrupt after a reserved write has built its content.
type interruptedBucket struct {
	bucket
	interrupt func()
}

func (b interruptedBucket) writeReserved(ctx context.Context, name string, placeholder []byte, buildContent func(context.Context) ([]byte, error)) error {
	return b.bucket.writeReserved(ctx, name, placeholder, func(ctx context.Context) ([]byte, error) {
		defer b.interrupt()
		return buildContent(ctx)
	})
}

func TestErasureRevokesTheReservationOfAChunk(t *testing.T) {
	for _, isS3 := range []bool{false, true} {
		for _, isCommitted := range []bool{false, true} {
			r, _ := createTestRepository(t)
			if isS3 {
				_, r.bucket = startS3Server(t)
			}
			manifest := &pb.BackupManifest{Kind: KindBackup, Sequence: 1}
			visitChunks := func(visit func(*pb.ChunkLocation)) {
				chunks, err := r.ListChunks(t.Context(), KindBackup, 1)
				require.NoError(t, err)
				for _, chunk := range chunks {
					visit(r.LocateChunk(manifest, chunk))
				}
			}
			r.bucket = interruptedBucket{r.bucket, func() {
				require.NoError(t, r.DeleteTemporaryChunks(t.Context(), KindBackup, 1))
				if isCommitted {
					require.NoError(t, r.EmptyUnlistedChunks(t.Context(), manifest))
				} else {
					visitChunks(func(location *pb.ChunkLocation) {
						require.NoError(t, r.RedactChunk(t.Context(), location, []string{"erased"}))
					})
				}
			}}
			_, err := r.WriteChunk(t.Context(), r.LocateChunk(manifest, nil), nil, []*pb.Operation{{Org: "erased"}})
			require.ErrorContains(t, err, "deleted during the write")
			require.False(t, IsDamaged(err))
			visitChunks(func(location *pb.ChunkLocation) {
				foundOrg, err := r.FindOrgInChunk(t.Context(), location, []string{"erased"})
				require.NoError(t, err)
				require.Empty(t, foundOrg)
			})
		}
	}
}

func TestPlaceholderOfAListedChunkIsDamage(t *testing.T) {
	r, _ := createTestRepository(t)
	_, err := r.writeMessage(t.Context(), formatChunkName(KindBackup, 1, 7), &pb.BackupChunk{}, false)
	require.NoError(t, err)
	_, err = r.ReadChunk(t.Context(), &pb.ChunkLocation{Kind: KindBackup, Sequence: 1, Chunk: &pb.ChunkInfo{Id: 7, LineCount: 1}})
	require.True(t, IsDamaged(err), "%v", err)
}

func TestWriteFindsAnErasureThatHasRevokedNoReservation(t *testing.T) {
	r, _ := createTestRepository(t)
	r.bucket = interruptedBucket{r.bucket, func() { require.NoError(t, r.RecordErasures(t.Context(), 1, []string{"erased"})) }}
	location := &pb.ChunkLocation{Kind: KindBackup, Sequence: 1}
	var err error
	location.Chunk, err = r.WriteChunk(t.Context(), location, nil, []*pb.Operation{{Org: "erased"}})
	require.NoError(t, err)
	foundOrg, err := r.FindOrgInChunk(t.Context(), location, []string{"erased"})
	require.NoError(t, err)
	require.Empty(t, foundOrg)
}

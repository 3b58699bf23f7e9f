package changelog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/internal/base/pb"
)

type fakeUrgentSnapshot struct {
	Snapshot
	isUrgent bool
}

func (s fakeUrgentSnapshot) IsUrgent() bool { return s.isUrgent }

type discardingSnapshotStream struct{ pb.Raft_InstallSnapshotClient }

func (discardingSnapshotStream) Context() context.Context         { return context.Background() }
func (discardingSnapshotStream) Send(*pb.RaftSnapshotChunk) error { return nil }

func TestOnlyAnUrgentSnapshotIsExemptFromTheRateLimit(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		writer := chunkWriter{discardingSnapshotStream{}, fakeUrgentSnapshot{isUrgent: isUrgent}, rate.NewLimiter(0, 0), func(int) {}}
		_, err := writer.Write([]byte("chunk"))
		require.Equal(t, isUrgent, err == nil, "error=%v", err)
	}
}

package generation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestPausedGenerationReportsAgeOfChangesFromBeforeRestart(t *testing.T) {
	f := newFixture(t)
	putDocument := func(id string, age time.Duration) {
		f.writer.State.Clock = uint64(time.Now().Add(-age).UnixNano())
		f.applyOperation(storetest.NewPut(org, id, 1, "text", nil))
	}
	getLagHours := func() int { return int(f.index.GetStatus().LagSeconds / time.Hour.Seconds()) }
	putDocument("indexed", 9*time.Hour)
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	f.reopenGeneration(true)
	require.Zero(t, getLagHours())

	putDocument("first", 5*time.Hour+time.Minute)
	putDocument("second", 3*time.Hour)
	require.Equal(t, 5, getLagHours(), "the changes are replayed from the log")
	f.reopenGeneration(true)
	require.Equal(t, 5, getLagHours(), "the changes are loaded from the store")

	f.index.SetSettings(newSettings(false))
	f.waitUntilBuilt()
	f.index.SetSettings(newSettings(true))
	require.Zero(t, getLagHours())
	f.index.NotifyEdit(f.catalog.GetOrg(org), keyspace.Timestamp(time.Now().Add(-time.Hour-time.Minute).UnixNano()), 1)
	require.Equal(t, 1, getLagHours(), "a single edit is replayed from the log")
}

func TestRestartKeepsLagOfPausedGenerationWhoseOldestChangeIsNotStored(t *testing.T) {
	for name, oldest := range map[string]*pb.Operation{
		"delete":          storetest.NewDelete(org, "ticket", 2),
		"overwritten put": storetest.NewPut(org, "other", 1, "text", nil),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			applyAtAge := func(operation *pb.Operation, age time.Duration) {
				f.writer.State.Clock = uint64(time.Now().Add(-age).UnixNano())
				f.applyOperation(operation)
			}
			getLagHours := func(ix *Index) int { return int(ix.GetStatus().LagSeconds / time.Hour.Seconds()) }
			applyAtAge(storetest.NewPut(org, "ticket", 1, "text", nil), 9*time.Hour)
			f.reopenGeneration(false)
			f.waitUntilBuilt()
			f.reopenGeneration(true)
			require.Zero(t, f.index.GetStatus().LagSeconds, "no change is waiting")

			applyAtAge(oldest, 5*time.Hour+time.Minute)
			applyAtAge(storetest.NewPut(org, "other", 2, "edited text", nil), time.Hour)
			f.reopenGeneration(true)
			require.Equal(t, 5, getLagHours(f.index))

			f.index.SetSettings(newSettings(false))
			f.waitUntilBuilt()
			f.reopenGeneration(true)
			require.Zero(t, f.index.GetStatus().LagSeconds, "the earlier pause has ended")

			applyAtAge(storetest.NewDelete(org, "other", 3), time.Hour)
			require.Equal(t, 1, getLagHours(f.splitGeneration(keyspace.GetHomeKey(org))))
		})
	}
}

// splitGeneration moves the keys from first on to a child, and returns its generation.
func (f *fixture) splitGeneration(first keyspace.Key) *Index {
	f.writer.State.Clock++
	clock := keyspace.Timestamp(f.writer.State.Clock)
	child, attach, err := f.index.OpenChild(storetest.Partition+1, f.peers, f.catalog.CopySuffix(first), clock)
	require.NoError(f, err)
	f.Cleanup(child.Close)
	attach()
	f.index.NotifySplit(f.catalog.RemoveSuffix(first, clock), clock)
	return child
}

func TestSplitGivesPausedGenerationNoLag(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	f.index.SetSettings(newSettings(true))
	child := f.splitGeneration(keyspace.Key{OrgHash: keyspace.GetHomeKey(org).OrgHash, DocumentHash: 1 << 63})
	require.Zero(t, f.index.GetStatus().LagSeconds)
	require.Zero(t, child.GetStatus().LagSeconds)

	child.NotifyEdit(child.catalog.GetOrg(org), keyspace.Timestamp(child.openTime.UnixNano()), 1)
	require.Positive(t, child.GetStatus().LagSeconds, "a write after the split is waiting")
}

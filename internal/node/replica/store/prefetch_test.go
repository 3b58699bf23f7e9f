package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestPrefetchingChangesNoResult(t *testing.T) {
	plain, prefetching, random := storetest.OpenWriter(t, vfs.NewMem()), storetest.OpenWriter(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	for round := range int64(60) {
		// A batch writes some documents several times.
		operations := make([]*pb.Operation, 1+random.IntN(120))
		for i := range operations {
			operations[i] = storetest.DrawOperation(random, 20+5*int(round), 5+round)
		}
		batch := prefetching.NewBatch(storetest.Partition)
		require.NoError(t, batch.PrefetchDocuments(operations))
		for _, operation := range operations {
			expected, _ := plain.ApplyOperation(operation)
			actual, err := batch.ApplyOperation(operation, keyspace.Timestamp(plain.State.Clock))
			if err != nil || !actual.EqualVT(expected) {
				t.Fatalf("round %d: %v gives %v and error %v, expected %v", round, operation, actual, err, expected)
			}
		}
		require.NoError(t, batch.Commit(plain.State))
		require.NoError(t, batch.Close())
		if round%4 == 0 {
			require.NoError(t, prefetching.Sync())
		}
	}
}

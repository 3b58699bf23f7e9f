package generation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestPausedGenerationReportsAgeOfChangesFromBeforeRestart(t *testing.T) {
	f := newFixture(t)
	putDocument := func(id string, age time.Duration) {
		f.writer.State.Clock = uint64(time.Now().Add(-age).UnixNano())
		f.applyOperation(storetest.NewPut(org, id, 1, "text", nil))
	}
	getLagHours := func() int { return int(f.generation.GetStatus().LagSeconds / time.Hour.Seconds()) }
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

	f.generation.SetSettings(newSettings(false))
	f.waitUntilBuilt()
	f.generation.SetSettings(newSettings(true))
	require.Zero(t, getLagHours())
	f.generation.NotifyEdit(f.catalog.GetOrg(org), keyspace.Timestamp(time.Now().Add(-time.Hour-time.Minute).UnixNano()), 1)
	require.Equal(t, 1, getLagHours(), "a single edit is replayed from the log")
}

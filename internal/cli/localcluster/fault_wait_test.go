package localcluster

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestSetFaultsReturnsOnceTheProcessIsPaused(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		process := &Process{run: &processRun{}}
		process.FaultPath = filepath.Join(t.TempDir(), "faults.json")
		require.ErrorContains(t, process.SetFaults(fault.Plan{}), "did not load")
		time.AfterFunc(time.Second, func() {
			process.mutex.Lock()
			defer process.mutex.Unlock()
			process.run.paused = true
		})
		require.NoError(t, process.SetFaults(fault.Plan{}))
	})
}

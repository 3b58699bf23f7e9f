package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// demoLoadCoreCount selects the live load of the demo, which must suit a machine of two cores.
const demoLoadCoreCount = 2

// GetDemoProfile returns the small profile with shorter serving periods.
func GetDemoProfile() Profile {
	profile := profiles[0]
	profile.WarmUpDuration, profile.ServeDuration = 4*time.Second, 7*time.Second
	return profile
}

// DemoResult is the outcome of RunDemo.
type DemoResult struct {
	Timings workload.JobTimings
	Report  *history.Report
}

// RunDemo runs the main job under traffic, with a probe after every write and a cutover that the
// gate must refuse. It pins no process, so its timings are not benchmark figures.
func RunDemo(ctx context.Context, config Config) (*DemoResult, error) {
	result := new(DemoResult)
	return result, runInEnvironment(ctx, config, coreAssignment{}, func(ctx context.Context, e *environment) (err error) {
		if _, err := e.loadCorpus(ctx); err != nil {
			return err
		}
		traffic := workload.GetLiveTraffic(demoLoadCoreCount)
		traffic.ProbeShare = 1
		stopTraffic := e.startTraffic(ctx, traffic)
		result.Timings, err = e.runMainJob(ctx, workload.Job{ProbeGate: true, ServeDuration: config.Profile.ServeDuration})
		stopTraffic()
		if err == nil {
			result.Report, err = e.checkHistory(ctx)
		}
		return err
	})
}

// WriteText writes the timings and the verdict on each promise.
func (r *DemoResult) WriteText(w io.Writer) error {
	_, err := fmt.Fprintf(w, "\nRebuilt %.0f MB of text in %s. Cutover took %s, rollback %s and the second cutover %s.\n",
		float64(r.Timings.SnapshotBytes)/bytesPerMegabyte, formatDuration(r.Timings.Build),
		formatDuration(r.Timings.Cutover), formatDuration(r.Timings.Rollback), formatDuration(r.Timings.SecondCutover))
	if err != nil {
		return err
	}
	return writeReport(w, r.Report)
}

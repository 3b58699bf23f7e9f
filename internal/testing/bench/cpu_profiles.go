package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/google/pprof/profile"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// A period is profiled firstProfileDelay after its start, and then at each profileOffsetFactor times the previous offset.
	firstProfileDelay   = 5 * time.Second
	profileOffsetFactor = 4
)

// profileRecorder takes CPU profiles of all nodes and routers at once. It merges them only at the end, when the cores are free.
type profileRecorder struct {
	machines []*recordedMachine

	mutex sync.Mutex
	// encoded has the machines' profiles by the name of their merged file, without its extension.
	encoded map[string][][]byte
}

// profilePeriod takes profiles until periodCtx ends. ctx ends one that is running.
func (p *profileRecorder) profilePeriod(ctx, periodCtx context.Context, name string) {
	for start, offset := time.Now(), firstProfileDelay; ctxtime.Sleep(periodCtx, offset-time.Since(start)) == nil; offset *= profileOffsetFactor {
		var requests sync.WaitGroup
		for _, process := range []string{"node", "router"} {
			for _, machine := range p.machines {
				requests.Go(func() {
					p.fetchProfile(ctx, fmt.Sprintf("%s-at-%.0fs-%ss", name, offset.Seconds(), process), machine, process)
				})
			}
		}
		requests.Wait()
	}
}

// fetchProfile skips a machine that has no such process, or does not answer.
func (p *profileRecorder) fetchProfile(ctx context.Context, name string, machine machineSource, process string) {
	ctx, cancel := context.WithTimeout(ctx, cpuProfileDuration+machineSampleTimeout)
	defer cancel()
	if encoded, err := machine.takeCPUProfile(ctx, process); err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.encoded[name] = append(p.encoded[name], encoded)
	}
}

// writeProfiles requires that no profile is being taken.
func (p *profileRecorder) writeProfiles(directory string) error {
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for name, encoded := range p.encoded {
		writers.Go(func() error {
			if err := writeMergedProfiles(filepath.Join(directory, name), encoded); err != nil {
				return fmt.Errorf("write the profile %s: %w", name, err)
			}
			return nil
		})
	}
	return writers.Wait()
}

// writeMergedProfiles writes the sum of all processes, and the busiest one.
func writeMergedProfiles(pathPrefix string, encoded [][]byte) (err error) {
	profiles := make([]*profile.Profile, len(encoded))
	for i := range encoded {
		if profiles[i], err = profile.ParseData(encoded[i]); err != nil {
			return err
		}
	}
	merged, err := profile.Merge(profiles)
	if err != nil {
		return err
	}
	busiest := slices.MaxFunc(profiles, func(a, b *profile.Profile) int { return countProfileSamples(a) - countProfileSamples(b) })
	for suffix, output := range map[string]*profile.Profile{".pprof": merged, "-busiest.pprof": busiest} {
		var buffer bytes.Buffer
		err = errors.Join(err, output.Write(&buffer), os.WriteFile(pathPrefix+suffix, buffer.Bytes(), 0o600))
	}
	return err
}

func countProfileSamples(p *profile.Profile) (count int) {
	for _, sample := range p.Sample {
		count += int(sample.Value[0])
	}
	return count
}

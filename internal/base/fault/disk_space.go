//go:build faults

package fault

import (
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// maxMeasurementAge bounds how long a write that fits may rely on an earlier directory walk.
const maxMeasurementAge = 100 * time.Millisecond

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

type diskMeasurement struct {
	mutex           sync.Mutex
	plan            *Plan // that usedBytes was measured for
	measurementTime time.Time
	usedBytes       int64 // as measured, plus reservations since
}

// reserveDiskSpace reports whether a file may grow by growthBytes. It measures again before it
// refuses, so the space of a removed file is available at once.
func reserveDiskSpace(plan *Plan, growthBytes int64) bool {
	if growthBytes <= 0 {
		return true
	}
	diskSpace := &GetState().diskSpace
	diskSpace.mutex.Lock()
	defer diskSpace.mutex.Unlock()
	hasSpace := func() bool { return diskSpace.usedBytes+growthBytes <= plan.DiskCapacityBytes }
	if !hasSpace() || diskSpace.plan != plan || time.Since(diskSpace.measurementTime) > maxMeasurementAge {
		diskSpace.plan, diskSpace.measurementTime, diskSpace.usedBytes = plan, time.Now(), measureDirectory(plan)
	}
	if !hasSpace() {
		return false
	}
	diskSpace.usedBytes += growthBytes
	return true
}

// measureDirectory returns the total size of the files under plan.DiskDirectory.
// It skips files that are removed during the walk.
func measureDirectory(plan *Plan) (totalBytes int64) {
	_ = filepath.WalkDir(plan.DiskDirectory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				totalBytes += getBufferedSize(info)
				if plan.CountsPreallocatedSpace && info.Size() == 0 {
					totalBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
				}
			}
		}
		return nil
	})
	return totalBytes
}

package generation

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// coreLoad is the use of the cores on which this process may run. It is zero on a system without /proc.
type coreLoad struct {
	// coreSet names the machine and those cores.
	coreSet                 string
	idleCores, processCores float64
}

// coreTimes are the totals from which a coreLoad is computed.
type coreTimes struct {
	coreSet                     string
	idleSeconds, processSeconds float64
}

func measureCoreLoad(ctx context.Context, duration time.Duration) coreLoad {
	start, before := time.Now(), readCoreTimes()
	if before.coreSet == "" || !ctxtime.TrySleep(ctx, duration) {
		return coreLoad{}
	}
	seconds, after := time.Since(start).Seconds(), readCoreTimes()
	return coreLoad{after.coreSet, max((after.idleSeconds-before.idleSeconds)/seconds, minBuildCores), (after.processSeconds - before.processSeconds) / seconds}
}

func readCoreTimes() (times coreTimes) {
	filesystem, _ := procfs.NewDefaultFS() // Self fails too.
	process, err := filesystem.Self()
	if err != nil {
		return times
	}
	// Each result is zero after an error.
	machine, _ := filesystem.Stat()
	status, _ := process.NewStatus()
	usage, _ := process.Stat()
	hostName, _ := os.Hostname()
	for _, core := range status.CpusAllowedList {
		times.idleSeconds += machine.CPU[int64(core)].Idle + machine.CPU[int64(core)].Iowait
	}
	times.coreSet, times.processSeconds = fmt.Sprintln(hostName, machine.BootTime, status.CpusAllowedList), usage.CPUTime()
	return times
}

package pressure

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCoreSeconds returns those fields of systemCounters, or zeros.
func readCoreSeconds() (freeSeconds, coreSeconds float64) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	statistics, _ := filesystem.Stat() // It is empty after an error.
	for core, times := range statistics.CPU {
		if free := times.Idle + times.Iowait + times.Nice; allowed.IsSet(int(core)) {
			freeSeconds, coreSeconds = freeSeconds+free, coreSeconds+free+times.User+times.System+times.IRQ+times.SoftIRQ+times.Steal
		}
	}
	return freeSeconds, coreSeconds
}

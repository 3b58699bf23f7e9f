package opensearch

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

func formatCPUList(cpus []int) string {
	var numbers []string
	for _, cpu := range cpus {
		numbers = append(numbers, strconv.Itoa(cpu))
	}
	return strings.Join(numbers, ",")
}

// MoveCompilerThreads lets the JIT compilers of all nodes run on cpus. Among the request threads of
// a saturated node they get so little CPU time that it takes many minutes to warm up.
func (c *Cluster) MoveCompilerThreads(cpus []int) error {
	for _, process := range c.processes {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", process.Pid))
		if err != nil {
			return err
		}
		for _, path := range paths {
			// The kernel truncates "C2 CompilerThread0". A thread that has ended has no name.
			if name, _ := os.ReadFile(path); strings.Contains(string(name), " CompilerThre") {
				threadID := filepath.Base(filepath.Dir(path))
				if output, err := exec.Command("taskset", "--cpu-list", "--pid", formatCPUList(cpus), threadID).CombinedOutput(); err != nil {
					return fmt.Errorf("move compiler thread %s: %w: %s", threadID, err, output)
				}
			}
		}
	}
	return nil
}

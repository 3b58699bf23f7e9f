package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// counters maps the Name of a Cost to its total over all nodes and routers.
type counters map[string]float64

var costNamesByMetric = map[string]string{
	"go_memstats_mallocs_total": costAllocations, "go_memstats_alloc_bytes_total": costAllocatedBytes,
	"genswitch_sent_messages_total": costMessages, "genswitch_sent_frames_total": costFrames,
}

// readCostCounters omits a counter that the measured binary does not have.
func readCostCounters(ctx context.Context, processes []*localcluster.Process) (counters, error) {
	totals := counters{}
	table, err := readProcessTable()
	if err != nil {
		return nil, err
	}
	for _, process := range processes {
		transfers, err := table.readTreeIO(process.GetPID())
		totals[costReadsAndWrites] += float64(transfers.SyscR + transfers.SyscW)
		if err := errors.Join(err, totals.addMetrics(ctx, process.MetricsAddress)); err != nil {
			return nil, fmt.Errorf("read the counters of %s: %w", process.Name, err)
		}
	}
	return totals, nil
}

func fetchURL(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return body, errors.Join(err, response.Body.Close())
}

func (c counters) addMetrics(ctx context.Context, address string) error {
	text, err := fetchURL(ctx, "http://"+address+"/metrics")
	for line := range strings.Lines(string(text)) {
		if metric, number, _ := strings.Cut(strings.TrimSpace(line), " "); costNamesByMetric[metric] != "" {
			value, parseErr := strconv.ParseFloat(number, 64)
			c[costNamesByMetric[metric]] += value
			err = errors.Join(err, parseErr)
		}
	}
	return err
}

const systemCallEvent = "raw_syscalls:sys_enter"

var perfCountPattern = regexp.MustCompile(`(?m)^(\d+),,` + systemCallEvent)

// measureSystemCallRate returns the system calls a second of processes and their descendants, over duration.
func measureSystemCallRate(ctx context.Context, processes []*localcluster.Process, duration time.Duration) (float64, error) {
	table, err := readProcessTable()
	if err != nil {
		return 0, err
	}
	var pids []string
	for _, process := range processes {
		for _, pid := range table.listTree(process.GetPID()) {
			pids = append(pids, strconv.Itoa(pid))
		}
	}
	output, err := exec.CommandContext(ctx, "perf", "stat", "--field-separator=,", "--event="+systemCallEvent, "--pid="+strings.Join(pids, ","),
		"--", "sleep", fmt.Sprint(duration.Seconds())).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("count system calls with perf stat: %w\n%s", err, output)
	}
	match := perfCountPattern.FindSubmatch(output)
	if match == nil {
		return 0, fmt.Errorf("the output of perf stat has no count of %s:\n%s", systemCallEvent, output)
	}
	count, err := strconv.ParseFloat(string(match[1]), 64)
	return count / duration.Seconds(), err
}

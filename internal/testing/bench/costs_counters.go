package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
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

// diagnosticClient keeps a connection to each of any number of machines, so that a poll takes one round trip.
var diagnosticClient = &http.Client{Transport: &http.Transport{IdleConnTimeout: time.Minute, DisableCompression: true}}

func fetchJSON(ctx context.Context, url string, output any) error {
	body, err := fetchURL(ctx, url)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, output)
}

func fetchURL(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := diagnosticClient.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return body, errors.Join(err, response.Body.Close())
}

// fetchMetrics returns the values of a process's metrics by their name with its labels. It omits those that JSON cannot hold.
func fetchMetrics(ctx context.Context, address string) (map[string]float64, error) {
	text, err := fetchURL(ctx, "http://"+address+"/metrics")
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if index := strings.LastIndexByte(line, ' '); index > 0 && line[0] != '#' {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[index:]), 64)
			if err != nil {
				return nil, fmt.Errorf("metric %s of %s: %w", line[:index], address, err)
			}
			if !math.IsNaN(value) && !math.IsInf(value, 0) {
				values[line[:index]] = value
			}
		}
	}
	return values, nil
}

func (c counters) addMetrics(ctx context.Context, address string) error {
	values, err := fetchMetrics(ctx, address)
	for metric, name := range costNamesByMetric {
		if value, found := values[metric]; found {
			c[name] += value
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

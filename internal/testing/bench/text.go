package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
)

// WriteText writes the result as tables. The rates come last.
func (r *Result) WriteText(w io.Writer) error {
	if err := writeReport(w, r.Report); err != nil {
		return err
	}
	sections := []string{r.formatPhases(), r.Tail.FormatTables(), r.formatSetup(), r.formatResources(),
		formatLiveHeap(r.LiveHeapBytes, r.Profile.DocumentCount*r.ReplicaCount), formatMachines(r.Machines), formatSearchBalances(r.Machines),
		r.Paging.formatTables(r.ReplicaCount), formatGuards(r.Guards), r.formatRates()}
	sections = slices.DeleteFunc(sections, func(section string) bool { return section == "" })
	return writeTables(w, "\n"+strings.Join(sections, "\n"))
}

// writeTables aligns the cells of text, which end in tabs.
func writeTables(w io.Writer, text string) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, text)
	return cmp.Or(err, table.Flush())
}

// writeReport writes the latency, if there was traffic, and the verdict on each promise.
func writeReport(w io.Writer, report *history.Report) error {
	var text strings.Builder
	var figuresErr error
	if report.Figures.RequestCount > 0 {
		text.WriteString("\n")
		figuresErr = report.Figures.WriteText(&text)
	}
	text.WriteString("\n")
	rulesErr := report.WriteText(&text)
	_, err := io.WriteString(w, text.String())
	return cmp.Or(figuresErr, rulesErr, err)
}

func formatDuration(duration time.Duration) string {
	if duration < time.Second {
		return fmt.Sprintf("%.1f ms", convertToMilliseconds(duration))
	}
	return fmt.Sprintf("%.2f s", duration.Seconds())
}

func formatMegabytes[T int64 | uint64](byteCount T) string {
	return fmt.Sprintf("%.0f MB", float64(byteCount)/bytesPerMegabyte)
}

func (r *Result) formatPhases() string {
	if !r.HasTraffic {
		return ""
	}
	return formatPhases(r.Report.Phases)
}

func formatPhases(phases []history.PhaseFigures) string {
	text, header := "", "Phase\tQueries\tp50\tp99\tLargest organization p99\tEdit p99\tRevocation p99\tStale, refused, failed\n"
	for _, p := range phases {
		if p.RequestCount > 0 {
			text = cmp.Or(text, header) + fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%s\t%s\t%d, %d, %d\n", p.Name, p.Queries.Count,
				formatDuration(p.Queries.P50), formatDuration(p.Queries.P99), formatDuration(p.LargestOrgQueries.P99),
				formatDuration(p.Edits.P99), formatDuration(p.Revocations.P99), p.StaleCount, p.RefusedCount, p.FailedCount)
		}
	}
	return text
}

func (r *Result) formatSetup() string {
	p := r.Profile
	text := fmt.Sprintf("Profile\t%s: %d documents, %d organizations, corpus %s, seed %d\n", p.Name, p.DocumentCount, p.OrgCount, r.Corpus, r.Seed) +
		fmt.Sprintf("Cluster\t%d nodes, %d routers, %d partitions of %d replicas, %d cores\n", p.NodeCount, p.RouterCount, p.PartitionCount, r.ReplicaCount, p.CoreCount) +
		fmt.Sprintf("Load\t%s in %s: %.1f MB/s, then %s until the cluster was idle\n",
			formatMegabytes(r.Load.TextBytes), formatDuration(r.Load.Duration), r.Load.MegabytesPerSecond, formatDuration(r.Load.SettleDuration)) +
		r.Job.formatRows()
	if limits := p.NodeLimits; r.Paging != nil {
		text += fmt.Sprintf("Limits of a node\t%d MiB, %d reads and %d MB a second (0 is no limit)\n", limits.MemoryMiB, limits.ReadsPerSecond, limits.ReadMegabytesPerSecond)
	}
	if r.Restart != nil {
		text += fmt.Sprintf("Restart\thealthy %s after the kill, both generations current after %s\n", formatDuration(r.Restart.Healthy), formatDuration(r.Restart.Current))
	}
	if delays := r.NetworkDelays; delays != nil {
		text += fmt.Sprintf("Network\t%s each way; measured p50 %s, p99 %s\n", formatDuration(p.RoundTripTime/2), formatDuration(delays.P50), formatDuration(delays.P99))
	}
	if periods := r.SlowPeriods; len(periods) > 0 {
		text += fmt.Sprintf("Slow machines\tmachine %d and one other at a time ran for %.1f%% of the time\n", periods[0].Machine, 100*computeRunShare(periods))
	}
	for _, note := range r.Notes {
		text += "Note\t" + note + "\n"
	}
	return text
}

func (job *JobFigures) formatRows() string {
	text := fmt.Sprintf("Rebuild\t%s in %s: build %s, gate and cutover %s, then %s until replicas and latency were in order\n",
		formatMegabytes(job.SnapshotBytes), formatDuration(job.Rebuild), formatDuration(job.Build), formatDuration(job.Cutover),
		formatDuration(job.Rebuild-job.CreateToCutover)) +
		job.Writeback.formatRow() +
		fmt.Sprintf("Switches\trollback %s, second cutover %s\n", formatDuration(job.Rollback), formatDuration(job.SecondCutover))
	var waits []string
	for _, wait := range job.RouterWaits {
		waits = append(waits, formatDuration(wait))
	}
	return text + fmt.Sprintf("All routers\thad answered %s after the three switches\n", strings.Join(waits, ", "))
}

func (r *Result) formatResources() string {
	used := r.Resources
	if used == nil {
		return ""
	}
	formatCPU := func(name string, usage CPUUsage) string {
		return fmt.Sprintf("%s\t%.1f\t%.1f\t%.1f\n", name, usage.Nodes.Seconds(), usage.Routers.Seconds(), usage.LoadGenerator.Seconds())
	}
	formatMemory := func(name string, usage MemoryUsage) string {
		return fmt.Sprintf("%s\t%s\t%s\n", name, formatMegabytes(usage.ResidentBytes), formatMegabytes(usage.AnonymousBytes))
	}
	text := "CPU-seconds\tNodes\tRouters\tLoad generator\n" +
		formatCPU("Load", used.LoadCPU) + formatCPU("Rebuild", used.RebuildCPU) + formatCPU("Whole run", used.TotalCPU) +
		"\nPeak memory\tResident\tAnonymous, with the index cache\n" +
		formatMemory("Largest node", used.NodeMemory) + formatMemory("Largest router", used.RouterMemory) +
		"\nDisk\tAll replicas\tPer replica and text byte\tBytes per document replica\n"
	for _, category := range slices.Sorted(maps.Keys(used.DiskBytes)) {
		byteCount := used.DiskBytes[category]
		replicaBytes := float64(byteCount) / float64(r.ReplicaCount)
		text += fmt.Sprintf("%s\t%s\t%.3f\t%.0f\n", category, formatMegabytes(byteCount),
			replicaBytes/float64(r.Job.SnapshotBytes), replicaBytes/float64(r.Profile.DocumentCount))
	}
	return text
}

func formatGuards(guards []Guard) string {
	text := "Guard\tMeasured\tPromised\tTarget\tSamples\tVerdict\n"
	for _, guard := range guards {
		formatValue := func(value float64, precision int) string {
			return strings.TrimSpace(strconv.FormatFloat(value, 'f', precision, 64) + " " + guard.Unit)
		}
		limit, verdict := "none", "held"
		if guard.Limit != nil {
			limit = formatValue(*guard.Limit, -1)
		}
		switch {
		case !guard.Held:
			verdict = "BROKEN"
		case guard.Value > guard.Target:
			verdict = "target missed"
		}
		precision := map[string]int{"ms": 1, "x": 2, "%": 4}[guard.Unit]
		text += fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%s\n", guard.Description, formatValue(guard.Value, precision), limit, formatValue(guard.Target, -1), guard.SampleCount, verdict)
	}
	return text
}

func (r *Result) formatRates() string {
	text := fmt.Sprintf("Load: %.0f MB/s into %d partitions; build %s, gate and cutover %s\n",
		r.Load.MegabytesPerSecond, r.Profile.PartitionCount, formatDuration(r.Job.Build), formatDuration(r.Job.Cutover))
	if r.HasTraffic {
		text += formatServingCores(r.Machines, r.Profile.CoreCount)
	}
	if r.Resources != nil {
		scope := "with no traffic"
		if r.HasTraffic {
			scope = "including the live traffic"
		}
		text += fmt.Sprintf("Rebuild cost: %.1f MB per CPU-second, all replicas, %s\n", r.CPURate, scope)
	}
	return text + r.formatRebuildRate()
}

func (r *Result) formatRebuildRate() string {
	if r.RebuildRate != nil {
		return fmt.Sprintf("Rebuild rate: %.2f MB/s per core\n", *r.RebuildRate)
	}
	return fmt.Sprintf("Raw figure, not a rebuild rate: %.2f MB/s per core\nRebuild rate: none, because %s\n", r.RawRate, strings.Join(r.NoRateReasons, "; "))
}

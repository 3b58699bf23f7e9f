package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/tail"
)

const (
	// limitDiskMegabytesPerSecond is the best sustained rate of the disks of journal/full-size-dabfccc8.md, which bound its load and its builds.
	limitDiskMegabytesPerSecond = 250
	listedMachineCount          = 5
	listedCauseCount            = 5
	// minProfiledDuration leaves out the periods that have too few profiled queries.
	minProfiledDuration = 3 * time.Second
)

// formatTable returns "" if there are no rows.
func formatTable(title, header string, rows []string) string {
	if len(rows) == 0 {
		return ""
	}
	return "\n" + title + "\n" + header + "\n" + strings.Join(rows, "\n") + "\n"
}

func formatPercentiles(latency history.Latency) string {
	return fmt.Sprintf("%.1f; %.0f", convertToMilliseconds(latency.P50), convertToMilliseconds(latency.P99))
}

func (b *Breakdown) formatTables(coreCount int) string {
	text := b.formatLatencies(coreCount) + b.formatCauses() + b.formatTransfers() + b.formatUsage() + b.formatBalance() + b.formatProfiledQueries() + b.formatWindows()
	if uncertainty := b.ClockUncertainty; uncertainty.Count > 0 {
		text += fmt.Sprintf("\nFor the check, %d moves of queries to another generator's clock widened them: p50 %s, p99 %s, at most %s\n",
			uncertainty.Count, formatDuration(uncertainty.P50), formatDuration(uncertainty.P99), formatDuration(uncertainty.Max))
	}
	if len(b.Warnings) > 0 {
		text += "\nWarnings of nodes and routers\n" + formatWarnings(b.Warnings)
	}
	return text
}

// formatBrokenGuards judges no period that is shorter than a window.
func formatBrokenGuards(figures history.Figures, duration time.Duration) string {
	if duration < windowDuration-time.Second {
		return "too short"
	}
	var names []string
	for _, guard := range judgeGuards((&Result{Report: &history.Report{Figures: figures}}).buildTrafficGuards()) {
		if !guard.Held {
			names = append(names, guard.Name)
		}
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}

func (b *Breakdown) formatLatencies(coreCount int) string {
	var rows []string
	for _, p := range b.Periods {
		if f := p.Figures; f.RequestCount > 1 {
			rows = append(rows, fmt.Sprintf("%s\t%.1f s\t%.0f%%\t%s\t%s\t%.0f; %.0f\t%s\t%s\t%.0f\t%.3f%%; %.3f%%\t%s", p.Name, (p.End-p.Start).Seconds(), 100*float64(p.TrafficCoreCount)/float64(coreCount),
				formatPercentiles(f.Queries), formatPercentiles(f.LargestOrgQueries), convertToMilliseconds(f.WorstWindowP99), convertToMilliseconds(f.WorstLargestOrgWindowP99),
				formatPercentiles(p.Machines.PeerRoundTrip), formatPercentiles(f.Revocations), convertToMilliseconds(f.Edits.P99), 100*f.GetDegradedShare(), 100*f.GetLargestOrgDegradedShare(), formatBrokenGuards(f, p.End-p.Start)))
		}
	}
	return formatTable("Latency in ms, as p50; p99",
		"Period\tTook\tLoad\tQueries\tLargest organization\tWorst 10 s: all; largest\tLimit: plain round trip\tRevocations\tEdit p99\tDegraded: all; largest\tBroken guards", rows)
}

func (b *Breakdown) formatCauses() string {
	var rows []string
	for _, period := range b.Periods {
		counts := period.Figures.CauseCounts
		causes := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
		for _, cause := range causes[:min(len(causes), listedCauseCount)] {
			rows = append(rows, fmt.Sprintf("%s\t%d\t%s", period.Name, counts[cause], cause))
		}
	}
	return formatTable("The most frequent causes of degraded requests", "Period\tRequests\tCause", rows)
}

func (b *Breakdown) formatTransfers() string {
	var rows, machineRows []string
	for _, t := range b.Transfers {
		var meanMegabytes float64
		for index, finish := range t.Finishes {
			meanMegabytes += float64(finish.AddedBytes) / bytesPerMegabyte / float64(len(t.Finishes))
			if rank, rates := index+1, finish.Rates; rank == 1 || rank == (len(t.Finishes)+1)/2 || rank > len(t.Finishes)-listedMachineCount {
				machineRows = append(machineRows, fmt.Sprintf("%s\t%d\t%s\t%.0f s\t%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%s", t.Name, rank, finish.Name, finish.Duration.Seconds(),
					formatMegabytes(finish.AddedBytes), rates[usageNodes], rates[usageWorkers], rates[usageSearchTime], rates[usageStolen], rates[usageIdle], rates[usageDiskWrites], formatPercentiles(finish.Sync)))
			}
		}
		limit, half, most, last := meanMegabytes/limitDiskMegabytesPerSecond, t.findFinish(50).Seconds(), t.findFinish(90).Seconds(), t.findFinish(100).Seconds()
		rows = append(rows, fmt.Sprintf("%s\t%.1f s\t%.0f MB\t%.1f s\t%.1f\t%.0f s\t%.0f s\t%.0f s\t%.0f s\t%.2f",
			t.Name, t.Duration.Seconds(), meanMegabytes, limit, t.Duration.Seconds()/limit, half, most, last, last-most, last/half))
	}
	return formatTable(fmt.Sprintf("When the machines had finished; the limit is the mean machine's new files at %d MB/s", limitDiskMegabytesPerSecond),
		"Work\tTook\tMean machine\tLimit\tTimes the limit\tHalf\t90%\tLast\tLong tail\tLast over median", rows) +
		formatTable("The first, the median and the last machines, until each had finished",
			"Work\tRank\tMachine\tFinished\tNew files\tCores: node\tworkers\tIn searches\tStolen\tIdle\tMB/s written\tSync, ms", machineRows)
}

func (b *Breakdown) formatUsage() string {
	var rows []string
	addRow := func(name string, phase MachinePhase) {
		rates, count := phase.sumClusterRates(), float64(len(phase.selectMachines(true)))
		if count == 0 {
			return
		}
		for _, value := range []float64{
			rates[usageNodes], rates[usageNodeKernel], rates[usageWorkers], rates[usageRouters], rates[usageBusy] - sumClusterCPU(rates),
			rates[usageDiskWait], rates[usageIdle] - rates[usageDiskWait], rates[usageStolen], rates[usageNodeRunQueue],
		} {
			name += fmt.Sprintf("\t%.2f", value/count)
		}
		rows = append(rows, name+fmt.Sprintf("\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f", rates[usageNetworkSent]/count, rates[usageDiskWrites]/count, rates[usageDiskReads]/count,
			rates[usagePackets]/count, rates[usageSwitches]/count, rates[usageMessages], rates[usageFrames]))
	}
	for _, period := range b.Periods {
		addRow(period.Name, period.Machines)
	}
	for _, transfer := range b.Transfers {
		addRow(transfer.Name+", until 90%", transfer.Machines)
	}
	return formatTable("Cores, MB/s and events a second of the mean machine, and what all nodes sent a second",
		"Period\tNode\tof it kernel\tWorkers\tRouter\tOther (sending)\tIdle for disk\tIdle\tStolen\tNode's run queue\tSent\tWritten\tRead\tPackets\tContext switches\tAll nodes: messages\tframes", rows)
}

// formatBalance compares the nodes' time in searches, and describes the generators.
func (b *Breakdown) formatBalance() string {
	var rows []string
	for _, period := range b.Periods {
		row := period.Machines.formatSearchBalance()
		if generators := period.Machines.selectMachines(false); len(generators) > 0 {
			findMax := func(name string) float64 { return findGreatestRate(generators, name).Rates[name] }
			row = cmp.Or(row, "\t\t\t\t\t") + fmt.Sprintf("\t%.1f; %.1f; %.1f", findMax(usageBusy), findMax(usageStolen), *period.Machines.findLeastIdleGenerator())
		}
		if row != "" {
			rows = append(rows, period.Name+"\t"+row)
		}
	}
	return formatTable("Seconds in searches a second", "Period\t"+searchBalanceHeader+"\tGenerators' cores: most busy; most stolen; least idle", rows)
}

const searchBalanceHeader = "Mean node\tBusiest\tBusiest over mean\tIts name\tIts cores: stolen; idle\tSearches a second: mean; most"

// formatSearchBalance returns the cells of searchBalanceHeader, or "" if no node has searched.
func (p MachinePhase) formatSearchBalance() string {
	busiest, ratio := p.findBusiestNode()
	if ratio == 0 {
		return ""
	}
	machines := p.selectMachines(true)
	return fmt.Sprintf("%.2f\t%.2f\t%.2f\t%s\t%.1f; %.1f\t%.0f; %.0f", busiest.Rates[usageSearchTime]/ratio, busiest.Rates[usageSearchTime], ratio, busiest.Name,
		busiest.Rates[usageStolen], busiest.Rates[usageIdle], p.sumClusterRates()[usageSearches]/float64(len(machines)), findGreatestRate(machines, usageSearches).Rates[usageSearches])
}

// findBusiestNode also returns its time in searches over the mean, which is 0 if no node has searched.
func (p MachinePhase) findBusiestNode() (busiest MachineFigures, ratio float64) {
	machines, total := p.selectMachines(true), p.sumClusterRates()[usageSearchTime]
	if total <= 0 {
		return busiest, 0
	}
	busiest = findGreatestRate(machines, usageSearchTime)
	return busiest, busiest.Rates[usageSearchTime] * float64(len(machines)) / total
}

func findGreatestRate(machines []MachineFigures, name string) MachineFigures {
	return slices.MaxFunc(machines, func(a, b MachineFigures) int { return cmp.Compare(a.Rates[name], b.Rates[name]) })
}

func (b *Breakdown) formatProfiledQueries() string {
	var workRows, waitRows []string
	for _, period := range b.Periods {
		if period.End-period.Start < minProfiledDuration {
			continue
		}
		for _, class := range period.ProfiledQueries {
			name, work := period.Name+"\t"+string(class.Class), class.MeanWork
			workRows = append(workRows, fmt.Sprintf("%s\t%d\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.3f\t%.2f\t%.0f; %.0f\t%s", name, class.All.QueryCount, work.Partitions, work.Rounds, work.Calls,
				work.Hedges, work.Barriers, work.Witnesses, work.Refusals, work.SearchMS, class.MedianMS, class.Slowest.MinLatencyMS, tail.FormatWaits(class.All.ByStage)))
			waitRows = append(waitRows, fmt.Sprintf("%s\t%.0f\t%s", name, class.Slowest.MeanLatencyMS, tail.FormatWaits(class.Slowest.ByStage)))
			if class.Class == tail.ClassAll {
				waitRows = append(waitRows, fmt.Sprintf("%s, by machine\t\t%s", name, tail.FormatWaits(class.Slowest.ByMachine)))
			}
		}
	}
	return formatTable("The mean profiled query, in ms", "Period\tOrganizations\tSamples\tPartitions\tRounds\tCalls\tHedges\tBarriers\tWitnesses\tRefusals\tIn searches\tp50; p99\tCritical path", workRows) +
		formatTable("The slowest 1% of the profiled queries, in ms", "Period\tOrganizations\tMean\tCritical path", waitRows)
}

func (b *Breakdown) formatWindows() string {
	var rows []string
	for _, w := range b.Windows {
		idleCores, verdict := "", ""
		if w.GeneratorIdleCores != nil {
			idleCores = fmt.Sprintf("%.1f", *w.GeneratorIdleCores)
		}
		if w.isLimitedByGenerator() {
			verdict = "GENERATOR"
		}
		f := w.Figures
		rows = append(rows, fmt.Sprintf("%.0f s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.3f%%\t%.0f; %.0f\t%.0f\t%s\t%s", w.Start.Seconds(), w.Period, float64(f.Queries.Count)/(w.End-w.Start).Seconds(),
			convertToMilliseconds(f.Queries.P99), convertToMilliseconds(f.LargestOrgQueries.P99), convertToMilliseconds(f.Revocations.P99), 100*f.GetDegradedShare(),
			convertToMilliseconds(w.MedianGeneratorP99), convertToMilliseconds(w.GeneratorP99), convertToMilliseconds(w.GeneratorDelay), idleCores, verdict))
	}
	return formatTable("Each 10 s, as p99 in ms",
		"From\tPeriod\tQueries a second\tAll\tLargest organization\tRevocations\tDegraded\tBy generator: median; worst\tGenerators' delay\tLeast idle cores\tBottleneck", rows)
}

package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/testing/workload"
)

// selectMachines returns the machines of the cluster, or those of the load generators.
func (p MachinePhase) selectMachines(isCluster bool) []MachineFigures {
	return slices.DeleteFunc(slices.Clone(p.Machines), func(machine MachineFigures) bool { return (machine.ProcessCount > 0) != isCluster })
}

func (p MachinePhase) sumClusterRates() map[string]float64 {
	totals := map[string]float64{}
	for _, machine := range p.selectMachines(true) {
		for name, rate := range machine.Rates {
			totals[name] += rate
		}
	}
	return totals
}

// formatMachines has the totals of the cluster in each phase and, for several machines, how they differed.
func formatMachines(phases []MachinePhase) string {
	if len(phases) == 0 {
		return ""
	}
	totals, differences := "Cores of the cluster\tNodes\tWorkers\tRouters\tIdle\tStolen\tIn the kernel\tMB/s read\twritten\tsent\n", ""
	for _, phase := range phases {
		rates := phase.sumClusterRates()
		totals += fmt.Sprintf("%s\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\n", phase.Name, rates[usageNodes], rates[usageWorkers], rates[usageRouters],
			rates[usageIdle], rates[usageStolen], rates[usageKernel], rates[usageDiskReads], rates[usageDiskWrites], rates[usageNetworkSent])
		differences += phase.formatDifferences()
	}
	return totals + "\nMachines: median; worst\tNode and router cores\tStolen cores\tRound trip p50, ms\tp99\tSync p50, ms\tp99\tLeast idle cores of a generator\n" + differences
}

func (p MachinePhase) formatDifferences() string {
	machines, cells := p.selectMachines(true), []string{p.Name}
	if len(machines) == 0 {
		return ""
	}
	for _, getValue := range []func(MachineFigures) float64{
		func(m MachineFigures) float64 { return m.Rates[usageNodes] + m.Rates[usageRouters] },
		func(m MachineFigures) float64 { return m.Rates[usageStolen] },
		func(m MachineFigures) float64 { return convertToMilliseconds(m.RoundTrip.P50) },
		func(m MachineFigures) float64 { return convertToMilliseconds(m.RoundTrip.P99) },
		func(m MachineFigures) float64 { return convertToMilliseconds(m.Sync.P50) },
		func(m MachineFigures) float64 { return convertToMilliseconds(m.Sync.P99) },
	} {
		slices.SortFunc(machines, func(a, b MachineFigures) int { return cmp.Compare(getValue(a), getValue(b)) })
		cells = append(cells, fmt.Sprintf("%.1f; %.1f", getValue(machines[(len(machines)-1)/2]), getValue(machines[len(machines)-1])))
	}
	if idleCoreCount := p.findLeastIdleGenerator(); idleCoreCount != nil {
		return strings.Join(cells, "\t") + fmt.Sprintf("\t%.1f\n", *idleCoreCount)
	}
	return strings.Join(cells, "\t") + "\tnot measured\n"
}

// findLeastIdleGenerator returns its idle cores, or nil if no generator has a monitor.
func (p MachinePhase) findLeastIdleGenerator() (idleCoreCount *float64) {
	for _, generator := range p.selectMachines(false) {
		if idleCoreCount == nil || generator.Rates[usageIdle] < *idleCoreCount {
			idleCoreCount = new(generator.Rates[usageIdle])
		}
	}
	return idleCoreCount
}

// formatServingCores has what nodes, workers and routers used for the live load, before the build and after the last cutover.
func formatServingCores(phases []MachinePhase, coreCount int) string {
	descriptions := map[string]string{warmUpPhase: "with one generation", string(workload.PhaseServeAgain): "with two generations"}
	var parts []string
	for _, phase := range phases {
		if description, isServing := descriptions[phase.Name]; isServing {
			parts = append(parts, fmt.Sprintf("%.2f %s", sumClusterCPU(phase.sumClusterRates()), description))
		}
	}
	if len(parts) == 0 {
		return ""
	}
	return fmt.Sprintf("Cores for the live load, of %d: %s\n", coreCount, strings.Join(parts, ", "))
}

// formatSearchBalances returns "" unless the nodes were sampled separately.
func formatSearchBalances(phases []MachinePhase) (text string) {
	for _, phase := range phases {
		if row := phase.formatSearchBalance(); row != "" {
			text = cmp.Or(text, "Seconds in searches a second\t"+searchBalanceHeader+"\n") + phase.Name + "\t" + row + "\n"
		}
	}
	return text
}

// Command stress runs one scenario on a new loopback cluster whose processes share a few cores. README.md describes the scenarios.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func main() {
	if err := runCommand(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context) (err error) {
	binaryPath := flag.String("binary", "./genswitch", "`PATH` of the genswitch executable")
	cpuList := flag.String("cpus", "0", "comma-separated `LIST` of the logical CPUs of the cluster")
	sharesConnections := flag.Bool("share-connections", false, "send writes through the connection pool of the searches")
	flag.Parse()
	runScenario, isKnown := scenarios[flag.Arg(0)]
	if !isKnown {
		return fmt.Errorf("the scenario is %q, expected overload, flood, stalls, recovery or bulk", flag.Arg(0))
	}
	var cpus []int
	for field := range strings.SplitSeq(*cpuList, ",") {
		cpu, err := strconv.Atoi(field)
		if err != nil {
			return fmt.Errorf("-cpus: %w", err)
		}
		cpus = append(cpus, cpu)
	}
	directory, err := os.MkdirTemp("", "genswitch-stress-")
	if err != nil {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary: *binaryPath, DataDirectory: directory, NodeCount: 3, ZoneCount: 3, RouterCount: 1, GetCPUs: func(int) []int { return cpus },
	})
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	defer func() { err = errors.Join(err, cluster.Destroy()) }()
	g := newGenerator(ctx, cluster, *sharesConnections)
	if err := g.loadCorpus(); err != nil {
		return err
	}
	g.measureCapacity()
	g.measurePeak("baseline", 4)
	return runScenario(g)
}

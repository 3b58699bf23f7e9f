package chaos

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node"
	"github.com/genswitch/genswitch/internal/testing/simulator"
	"github.com/genswitch/genswitch/internal/testing/tail"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

var (
	busyPartitionCount = flag.Int("busy-partitions", 2, "the partitions of the busy organization")
	busyDuration       = flag.Duration("busy-duration", 4*time.Second, "the measured virtual time of the busy organization")
	busySlowShare      = flag.Float64("busy-slow-share", 0, "the share of the busy organization's machines that have slowStalls")
	busyDelayFactor    = flag.Float64("busy-delay-factor", 1, "multiplies the delays of the busy organization's machines")
)

// These are the rates of the largest organization of the profile "large", for each partition and for each of its 100 routers.
const (
	editsPerPartitionSecond, aclsPerPartitionSecond, membershipsPerSecond, searchesPerRouterSecond = 380, 32, 108, 73

	busyOrg                                = "busy"
	busyRouterCount, busyNodesPerPartition = 6, 7
	agentCount, teamCount                  = 400, 20
	// With over a tenth of edited documents, the table of statistics would be replaced all the time.
	settledPerPartition, editedPerPartition = 2400, 150
	topicCount                              = 40
)

// buildStalls gives a plain round trip about the median of 9 ms and the p99 of 60 ms that it has during a build at the full load. factor
// scales the share of the stalls.
func buildStalls(factor float64) simulator.Stalls {
	millisecond := *busyDelayFactor * float64(time.Millisecond)
	return simulator.Stalls{MeanWait: time.Duration(4 * millisecond), MeanStall: time.Duration(22 * millisecond), ConnectionShare: 0.04 * factor, PauseShare: 0.015 * factor}
}

// slowStalls are those of a machine that loses two or three cores to its host during a build. Its round trips have a p99 of about 130 ms.
var slowStalls = simulator.Stalls{MeanWait: 6 * time.Millisecond, MeanStall: 35 * time.Millisecond, ConnectionShare: 0.15, PauseShare: 0.1}

// busyTraffic writes and searches one split organization. As among millions of documents, the written ones match the queries, but
// are not among their hits. Only one goroutine of a simulation runs at a time, so it needs no mutex.
type busyTraffic struct {
	t         *testing.T
	api       *client.Client
	version   int64
	collector *tail.Collector
	// latencies has the milliseconds of each kind of request.
	latencies map[string][]float64
	requests  sync.WaitGroup
}

func (b *busyTraffic) takeVersion() int64 {
	b.version++
	return b.version
}

func (b *busyTraffic) drawACL() *client.ACL {
	return &client.ACL{Version: b.takeVersion(), Allow: []string{"user:admin", fmt.Sprint("group:team", rand.IntN(teamCount))}}
}

// drawEditedID follows Zipf's law over 800,000 documents for each partition, of which the less popular share IDs.
func drawEditedID() string {
	return fmt.Sprint("edited", int(math.Pow(float64(800_000**busyPartitionCount), rand.Float64()))%(editedPerPartition**busyPartitionCount))
}

func drawQuery() string {
	return fmt.Sprint("topic", rand.IntN(topicCount), " topic", rand.IntN(topicCount))
}

func drawEditedBody() string {
	return drawQuery() + " " + drawQuery() + strings.Repeat(" filler", 40)
}

func (b *busyTraffic) loadDocuments(ctx context.Context) {
	var operations []client.Operation
	for i := range settledPerPartition * *busyPartitionCount {
		// Every user can read the settled documents, which have the best scores.
		acl, body := &client.ACL{Version: 1, Allow: []string{"everyone"}}, fmt.Sprint("topic", i%topicCount, strings.Repeat(" filler", rand.IntN(10)))
		operations = append(operations, client.Operation{Op: client.OpPut, Org: busyOrg, ID: fmt.Sprint("settled", i), Version: 1, Body: body, ACL: acl})
	}
	for i := range editedPerPartition * *busyPartitionCount {
		acl := b.drawACL()
		operations = append(operations, client.Operation{Op: client.OpPut, Org: busyOrg, ID: fmt.Sprint("edited", i), Version: acl.Version, Body: drawEditedBody(), ACL: acl})
	}
	for i := range agentCount {
		operations = append(operations, client.Operation{Op: client.OpAddMember, Org: busyOrg, Group: fmt.Sprint("team", i%teamCount), Principal: fmt.Sprint("user:agent", i), Version: 1})
	}
	for batch := range slices.Chunk(operations, 1000) {
		_, err := b.api.WriteBulk(ctx, batch)
		require.NoError(b.t, err)
	}
}

func (b *busyTraffic) sendEdit(ctx context.Context) error {
	_, err := b.api.PutDocument(ctx, busyOrg, drawEditedID(), client.Document{Version: b.takeVersion(), Body: drawEditedBody()})
	return err
}

func (b *busyTraffic) sendACL(ctx context.Context) error {
	_, err := b.api.SetACL(ctx, busyOrg, drawEditedID(), *b.drawACL())
	return err
}

func (b *busyTraffic) sendMembership(ctx context.Context) error {
	agent, change := rand.IntN(agentCount), []func(context.Context, string, string, string, int64) (*client.WriteResult, error){b.api.AddMember, b.api.RemoveMember}[rand.IntN(2)]
	_, err := change(ctx, busyOrg, fmt.Sprint("team", (agent+1)%teamCount), fmt.Sprint("user:agent", agent), b.takeVersion())
	return err
}

func (b *busyTraffic) sendSearch(ctx context.Context) error {
	user, startTime := fmt.Sprint("agent", rand.IntN(agentCount)), time.Now()
	if draw := rand.Float64(); draw < 0.15 {
		user = "admin"
	} else if draw < 0.45 {
		user = "customer"
	}
	response, err := b.api.Search(ctx, busyOrg, client.SearchRequest{Query: drawQuery(), Operator: client.OperatorOr, User: user, Profile: true})
	if err == nil {
		milliseconds := 1000 * time.Since(startTime).Seconds()
		b.collector.AddQuery(tail.Query{LatencyMS: milliseconds, AttemptMS: milliseconds, Profile: response.Profile})
	}
	return err
}

// startRequests sends requests at random times until ctx ends.
func (b *busyTraffic) startRequests(ctx context.Context, name string, rate int, send func(context.Context) error) {
	b.requests.Go(func() {
		for range workload.ScheduleArrivals(ctx, float64(rate), rand.New(rand.NewPCG(rand.Uint64(), 0))) {
			b.requests.Go(func() {
				startTime := time.Now()
				require.NoError(b.t, send(b.t.Context()), name)
				b.latencies[name] = append(b.latencies[name], 1000*time.Since(startTime).Seconds())
			})
		}
	})
}

// waitForReaders returns the number of readers, once all partitions have some and no more arrive.
func (b *busyTraffic) waitForReaders(ctx context.Context) (readerCount int) {
	for previousCount := -1; readerCount > previousCount || readerCount < *busyPartitionCount; {
		time.Sleep(5 * time.Second)
		status, err := b.api.GetCluster(ctx)
		require.NoError(b.t, err)
		previousCount, readerCount = readerCount, 0
		for _, partition := range status.Partitions {
			readerCount += len(partition.Readers)
		}
	}
	return readerCount
}

// TestSimulatedBusyOrganizationNeedsFewRoundsAndBarriers gives an organization the readers, the writes and the delays that the largest one has on 100 machines
// during a build. Its searches take no time.
func TestSimulatedBusyOrganizationNeedsFewRoundsAndBarriers(t *testing.T) {
	simulator.MarkParallel(t)
	simulator.Run(t, *firstSimulatedSeed, func(t *testing.T) {
		partitionCount := *busyPartitionCount
		started, err := simulator.StartCluster(t.Context(), simulator.Config{
			Directory: simulator.Directory, NodeCount: (busyNodesPerPartition + 1) * partitionCount, RouterCount: busyRouterCount,
			Node:   node.Config{MinTableDocumentCount: 20, AuditInterval: time.Hour},
			Layout: node.InitializeConfig{PartitionCount: 1, SplitOrgs: map[string]int{busyOrg: partitionCount}, Placement: &pb.PlacementPolicy{HotReadsPerSecond: 1}},
			OnExit: func(p *simulator.Process, err error) { t.Errorf("%s has exited: %v", p.Name, err) },
		})
		require.NoError(t, err)
		var urls []string
		for _, router := range started.Routers {
			urls = append(urls, "http://"+router.Address)
		}
		b := &busyTraffic{t: t, api: client.New(urls, started.Token), version: 1, collector: tail.NewCollector(nil), latencies: map[string][]float64{}}
		time.Sleep(time.Second)
		b.loadDocuments(t.Context())
		ctx, stop := context.WithCancel(t.Context())
		b.startRequests(ctx, "search", 40, b.sendSearch)
		readerCount := b.waitForReaders(ctx)

		machines := rand.New(rand.NewPCG(*firstSimulatedSeed, 0))
		for _, p := range slices.Concat(started.Nodes, started.Routers) {
			stalls := buildStalls(math.Exp(machines.NormFloat64()/2 - 0.125))
			if machines.Float64() < *busySlowShare {
				stalls = slowStalls
			}
			p.StartStalls(ctx, stalls)
			require.NoError(t, p.SetFaults(fault.Plan{SyncDelay: time.Duration(*busyDelayFactor * float64(8*time.Millisecond))}))
		}
		simulator.SetOwnStalls(buildStalls(1))
		b.startRequests(ctx, "search", searchesPerRouterSecond*busyRouterCount-40, b.sendSearch)
		b.startRequests(ctx, "edit", editsPerPartitionSecond*partitionCount, b.sendEdit)
		b.startRequests(ctx, "revocation", aclsPerPartitionSecond*partitionCount, b.sendACL)
		b.startRequests(ctx, "revocation", membershipsPerSecond, b.sendMembership)
		time.Sleep(3 * time.Second)
		b.collector.TakeTotals()
		clear(b.latencies)
		time.Sleep(*busyDuration)
		report := tail.BuildClassReports(b.collector.TakeTotals())[0]
		t.Logf("%d readers; %+.3v\nmean: %s\nslowest 1%%: %s", readerCount, report.MeanWork, tail.FormatWaits(report.All.ByStage), tail.FormatWaits(report.Slowest.ByStage))
		for _, name := range []string{"search", "edit", "revocation"} {
			sorted := slices.Sorted(slices.Values(b.latencies[name]))
			t.Logf("%s: p50 %.0f, p90 %.0f, p99 %.0f ms", name, sorted[len(sorted)/2], sorted[len(sorted)*9/10], sorted[len(sorted)*99/100])
		}
		// A search of an agent whose groups have just changed takes a second round, as does one that meets a new index of grants.
		require.Less(t, report.MeanWork.Rounds, 1.1+0.02*float64(partitionCount))
		require.Less(t, report.MeanWork.Barriers, 0.2*report.MeanWork.Calls)
		stop()
		b.requests.Wait()
	})
}

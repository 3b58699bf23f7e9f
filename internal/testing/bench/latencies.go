package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	// DefaultCellQueryCount makes the p99 of a cell its third slowest query.
	DefaultCellQueryCount = 300

	cellClientCount = 2
	// orgSizeFactor is the least ratio between the sizes of two organizations of the table.
	orgSizeFactor         = 10
	smallOrgDocumentCount = 100
	// partitionDocumentCount is what a partition of a growing organization holds on average, between
	// one split at 500,000 documents and the next.
	partitionDocumentCount = 375_000

	wideAgentName       = "agent-wide"
	wideAgentGroupCount = 50
)

const (
	administratorSearcher = "administrator"
	agentSearcher         = "agent"
	wideAgentSearcher     = "agent in 50 groups"
	endUserSearcher       = "end user"
)

var searcherKinds = []string{administratorSearcher, agentSearcher, wideAgentSearcher, endUserSearcher}

// LatencyCell is the measurement of one kind of query.
type LatencyCell struct {
	DocumentCount int               `json:"documents"`
	Searcher      string            `json:"searcher"`
	Shape         corpus.QueryShape `json:"shape"`
	Latency       history.Latency   `json:"latency"`
	MeanHitCount  float64           `json:"mean_hit_count"`
	// CPUTime is that of the whole cluster for one query.
	CPUTime time.Duration `json:"cpu_ns,omitempty"`
}

// LatencyResult is the outcome of RunLatencies.
type LatencyResult struct {
	// Cells is ordered by organization, searcher and shape.
	Cells []LatencyCell `json:"cells"`
	ServingResult
}

// RunLatencies measures each shape of query for each kind of searcher in organizations of every order
// of magnitude, from Profile.DocumentCount down. The live load runs first, and leaves the index with
// deletes and small segments. Only its answers are checked: the cells are measured after it.
func RunLatencies(ctx context.Context, config Config, cellQueryCount int) (*LatencyResult, error) {
	result := new(LatencyResult)
	if profile := &config.Profile; config.CorpusPath == "" {
		config.orgDocumentCounts = []int{profile.DocumentCount}
		for count := profile.DocumentCount; count > smallOrgDocumentCount; count /= orgSizeFactor {
			config.orgDocumentCounts = append(config.orgDocumentCounts, count/orgSizeFactor)
		}
		profile.OrgCount = len(config.orgDocumentCounts)
		profile.LargestOrgPartitionCount = max(profile.LargestOrgPartitionCount, (profile.DocumentCount+partitionDocumentCount-1)/partitionDocumentCount)
	}
	return result, runServing(ctx, config, &result.ServingResult, func(ctx context.Context, run *servingRun) (err error) {
		if _, err := run.loadCorpus(ctx); err != nil {
			return err
		}
		if err := run.addGeneration(ctx); err != nil {
			return err
		}
		if _, err := run.measureStep(ctx, "Live load", result.Profile.getLiveTraffic(), result.Profile.WarmUpDuration); err != nil {
			return err
		}
		// The check precedes the cells, whose memberships it does not know.
		source, random := run.workload.GetSource(), rand.New(rand.NewPCG(config.Seed, 0))
		if result.Report, err = run.checkHistory(ctx); err != nil {
			return err
		}
		run.monitor.waitUntilIdle(ctx)
		for _, layout := range selectOrgs(source.GetOrgs()) {
			if err := result.measureOrg(ctx, run, source, random, &layout, cellQueryCount); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *LatencyResult) measureOrg(ctx context.Context, run *servingRun, source corpus.Source, random *rand.Rand, layout *history.OrgLayout, cellQueryCount int) error {
	run.progress.printStep("Searching %d documents", layout.DocumentCount)
	for _, group := range layout.ListGroups(wideAgentGroupCount) {
		if _, err := run.client.AddMember(ctx, layout.Name, group, "user:"+wideAgentName, history.InitialVersion); err != nil {
			return fmt.Errorf("add %s to %s in %s: %w", wideAgentName, group, layout.Name, err)
		}
	}
	for _, searcher := range searcherKinds {
		for _, shape := range corpus.QueryShapes {
			cell, requests := LatencyCell{DocumentCount: layout.DocumentCount, Searcher: searcher, Shape: shape}, make([]client.SearchRequest, cellQueryCount)
			for i := range requests {
				requests[i] = cell.drawRequest(source, random, layout)
			}
			if err := cell.measureRequests(ctx, run, layout.Name, requests); err != nil {
				return err
			}
			r.Cells = append(r.Cells, cell)
		}
	}
	return nil
}

// selectOrgs returns the largest organization, and then one for each lower order of magnitude.
func selectOrgs(orgs []corpus.Org) (selected []history.OrgLayout) {
	for index, org := range orgs {
		if index == 0 || org.DocumentCount*orgSizeFactor <= selected[len(selected)-1].DocumentCount {
			selected = append(selected, history.NewOrgLayout(history.OrgIndex(index), org))
		}
	}
	return selected
}

func (c *LatencyCell) drawRequest(source corpus.Source, random *rand.Rand, layout *history.OrgLayout) client.SearchRequest {
	request, topic := client.SearchRequest{User: history.GetAdminName(0)}, layout.Org
	switch c.Searcher {
	case wideAgentSearcher:
		request.User = wideAgentName
	case agentSearcher:
		request.User = history.GetAgentName(random.IntN(layout.AgentCount))
	case endUserSearcher:
		ticket := layout.DrawDocument(random)
		request.User, topic.FirstDocument, topic.DocumentCount = layout.GetRequester(ticket), int(ticket), 1
	}
	if request.Query = corpus.NewShapedQueryText(source, random, topic, c.Shape); c.Shape.MatchesAny() {
		request.Operator = client.OperatorOr
	}
	return request
}

func (c *LatencyCell) measureRequests(ctx context.Context, run *servingRun, org string, requests []client.SearchRequest) error {
	latencies, startCPU := make([]time.Duration, len(requests)), run.monitor.readCPUUsage()
	var hitCount atomic.Int64
	clients, ctx := errgroup.WithContext(ctx)
	for first := range cellClientCount {
		clients.Go(func() error {
			for i := first; i < len(requests); i += cellClientCount {
				start := time.Now()
				response, err := run.client.Search(ctx, org, requests[i])
				if err != nil {
					return fmt.Errorf("search of shape %q in %s: %w", c.Shape, org, err)
				}
				latencies[i] = time.Since(start)
				hitCount.Add(int64(len(response.Hits)))
			}
			return nil
		})
	}
	err := clients.Wait()
	c.Latency, c.MeanHitCount = history.SummarizeDurations(latencies), float64(hitCount.Load())/float64(len(requests))
	c.CPUTime = run.monitor.readCPUUsage().subtract(startCPU).getClusterTime() / time.Duration(len(requests))
	return err
}

// WriteText writes one row for each organization and searcher.
func (r *LatencyResult) WriteText(w io.Writer) error {
	var text strings.Builder
	text.WriteString("Milliseconds: p50 / p99 / CPU\n\nDocuments\tSearcher")
	for _, shape := range corpus.QueryShapes {
		fmt.Fprintf(&text, "\t%s", shape)
	}
	for row := range slices.Chunk(r.Cells, len(corpus.QueryShapes)) {
		fmt.Fprintf(&text, "\n%d\t%s", row[0].DocumentCount, row[0].Searcher)
		for _, cell := range row {
			fmt.Fprintf(&text, "\t%.1f / %.1f / %.1f", 1e3*cell.Latency.P50.Seconds(), 1e3*cell.Latency.P99.Seconds(), 1e3*cell.CPUTime.Seconds())
		}
	}
	return r.writeText(w, text.String()+"\n")
}

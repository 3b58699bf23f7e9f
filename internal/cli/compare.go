package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

const listedChangeCount = 10

func newGenerationCompareCommand() *cobra.Command {
	var files queryFlags
	var limit int
	var minOverlap float64
	command := &cobra.Command{
		Use:   "compare BASELINE CANDIDATE",
		Short: "Run recent queries, or a file of them, on two generations and show what changes",
		Example: "  genswitch generation compare g1 g2\n" +
			"  genswitch generation compare g1 g2 --queries queries.txt --org acme --user u1\n" +
			"  genswitch generation compare g1 g2 --judgments judged.ndjson --min-ndcg 0.6",
		Args: cobra.ExactArgs(2),
	}
	files.registerFlags(command)
	command.Flags().IntVar(&limit, "sample", 1000, "number of recent queries to use without --queries")
	command.Flags().Float64Var(&minOverlap, "min-overlap", 0, "exit with code 1 if the overlap at 10 is below this `SHARE`, such as 0.7")
	for _, name := range []string{"queries", "judgments", "org", "user"} {
		command.MarkFlagsMutuallyExclusive("sample", name)
	}
	return configureClientCommand(command, func(ctx context.Context, call clientCall) (err error) {
		request := client.CompareRequest{Baseline: call.arguments[0], Candidate: call.arguments[1]}
		if limit < 1 || minOverlap < 0 || minOverlap > 1 {
			return newUsageError("--sample must be positive, and --min-overlap from 0 to 1")
		}
		if request.Queries, err = files.readQueries(command.InOrStdin()); err != nil {
			return err
		} else if request.Queries == nil {
			if request.Queries, err = call.client.ListRecentQueries(ctx); err != nil {
				return err
			}
			if request.Queries = request.Queries[:min(len(request.Queries), limit)]; len(request.Queries) == 0 {
				return &exitError{exitRefused, errors.New("the routers have answered no query in the last hour: pass --queries FILE")}
			}
		}
		comparison, err := call.client.CompareGenerations(ctx, request)
		if err != nil {
			return err
		}
		if err := call.printResult(comparison, formatComparison(comparison)); err != nil {
			return err
		}
		if overlap := comparison.OverlapAt10; minOverlap > 0 && (overlap == nil || *overlap < minOverlap) {
			return fmt.Errorf("the overlap at 10 is %s, expected at least %s", formatShare(overlap), formatShare(&minOverlap))
		}
		return files.checkRelevance(comparison)
	})
}

func newGenerationTrafficCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "traffic",
		Short: "Show each generation's latency, stale answers and empty results since the route last changed",
		Args:  cobra.NoArgs,
	}
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		summary, err := call.client.GetQuerySummary(ctx)
		if err != nil {
			return err
		}
		rows := table{{fmt.Sprintf("Epoch %d, since %s", summary.Epoch, summary.Since.Format(time.RFC3339))}, {"GENERATION", "SEARCHES", "EMPTY", "STALE", "P50", "P99"}}
		for _, row := range summary.Generations {
			formatCount := func(count int) string { return formatShare(new(float64(count) / float64(row.SearchCount))) }
			rows = append(rows, []string{formatCell(row.Generation), strconv.Itoa(row.SearchCount), formatCount(row.EmptyCount), formatCount(row.StaleCount),
				formatLatency(row.P50Milliseconds), formatLatency(row.P99Milliseconds)})
		}
		return call.printResult(summary, rows)
	})
}

func formatLatency(milliseconds float64) string { return fmt.Sprintf("%.1f ms", milliseconds) }

func formatShare(share *float64) string {
	if share == nil {
		return "undefined"
	}
	return fmt.Sprintf("%.1f%%", 100**share)
}

func formatComparison(comparison *client.Comparison) table {
	before, after := comparison.Baseline, comparison.Candidate
	rows := table{
		{"Queries", fmt.Sprintf("%d compared, %d skipped", comparison.QueryCount, comparison.SkippedCount)},
		{"Overlap at 10", formatShare(comparison.OverlapAt10)},
		{"Top hit changed", strconv.Itoa(comparison.TopHitChangedCount)},
		{"Newly empty", strconv.Itoa(comparison.NewlyEmptyCount)},
		{"No longer empty", strconv.Itoa(comparison.NoLongerEmptyCount)},
		nil,
		{"", before.Generation, after.Generation},
		{"Empty results", strconv.Itoa(before.EmptyCount), strconv.Itoa(after.EmptyCount)},
		{"Latency p50", formatLatency(before.P50Milliseconds), formatLatency(after.P50Milliseconds)},
		{"Latency p99", formatLatency(before.P99Milliseconds), formatLatency(after.P99Milliseconds)},
	}
	if rows = append(rows, formatRelevance(comparison)...); len(comparison.ChangedQueries) == 0 {
		return rows
	}
	rows = append(rows, nil, []string{"OVERLAP", "HITS", "ORG", "USER", "MOST CHANGED QUERIES"})
	for _, change := range comparison.ChangedQueries[:min(len(comparison.ChangedQueries), listedChangeCount)] {
		rows = append(rows, []string{formatShare(&change.Overlap), fmt.Sprintf("%d -> %d", len(change.BaselineIDs), len(change.CandidateIDs)),
			formatCell(change.Org), formatCell(change.User), formatCell(change.Query)})
	}
	rows = append(rows, nil, []string{"OVERLAP", "QUERIES", "NEWLY EMPTY", "MOST CHANGED ORGANIZATIONS"})
	for _, org := range comparison.ChangedOrgs[:min(len(comparison.ChangedOrgs), listedChangeCount)] {
		rows = append(rows, []string{formatShare(&org.Overlap), strconv.Itoa(org.QueryCount), strconv.Itoa(org.NewlyEmptyCount), formatCell(org.Org)})
	}
	return rows
}

// formatRelevance returns no rows if comparison is nil or has no judgments.
func formatRelevance(comparison *client.Comparison) table {
	if comparison == nil || comparison.Relevance == nil {
		return nil
	}
	relevance := comparison.Relevance
	formatMeasure := func(value float64) string { return fmt.Sprintf("%.4f", value) }
	rows := table{
		nil,
		{fmt.Sprintf("Judged queries: %d", relevance.QueryCount), comparison.Baseline.Generation, comparison.Candidate.Generation},
		{"nDCG at 10", formatMeasure(relevance.Baseline.NDCGAt10), formatMeasure(relevance.Candidate.NDCGAt10)},
		{"Recall at 10", formatMeasure(relevance.Baseline.RecallAt10), formatMeasure(relevance.Candidate.RecallAt10)},
	}
	if len(relevance.Losses) > 0 {
		rows = append(rows, nil, []string{"NDCG", "ORG", "USER", "QUERIES THAT LOST MOST"})
	}
	for _, loss := range relevance.Losses[:min(len(relevance.Losses), listedChangeCount)] {
		rows = append(rows, []string{formatMeasure(loss.Baseline.NDCGAt10) + " -> " + formatMeasure(loss.Candidate.NDCGAt10),
			formatCell(loss.Query.Org), formatCell(loss.Query.User), formatCell(loss.Query.Query)})
	}
	return rows
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/genswitch/genswitch/client"
)

const listedChangeCount = 10

var lineEnding = regexp.MustCompile(`\r\n?|\n`)

func newGenerationCompareCommand() *cobra.Command {
	var path string
	var defaults client.ComparedQuery
	var limit int
	var minOverlap float64
	command := &cobra.Command{
		Use:   "compare BASELINE CANDIDATE",
		Short: "Run recent queries, or a file of them, on two generations and show what changes",
		Example: "  genswitch generation compare g1 g2\n" +
			"  genswitch generation compare g1 g2 --queries queries.txt --org acme --user u1",
		Args: cobra.ExactArgs(2),
	}
	command.Flags().StringVar(&path, "queries", "", "`FILE`, or -, with a query on each line: text, or JSON with org, user, query, operator, filter, sort and min_matching_words")
	command.Flags().StringVar(&defaults.Org, "org", "", "`ORG` of the file's queries that name none")
	command.Flags().StringVar(&defaults.User, "user", "", "`USER` of the file's queries that name none")
	command.Flags().IntVar(&limit, "sample", 1000, "number of recent queries to use without --queries")
	command.Flags().Float64Var(&minOverlap, "min-overlap", 0, "exit with code 1 if the overlap at 10 is below this `SHARE`, such as 0.7")
	for _, name := range []string{"queries", "org", "user"} {
		command.MarkFlagsMutuallyExclusive("sample", name)
	}
	return configureClientCommand(command, func(ctx context.Context, call clientCall) (err error) {
		request := client.CompareRequest{Baseline: call.arguments[0], Candidate: call.arguments[1]}
		switch {
		case limit < 1 || minOverlap < 0 || minOverlap > 1:
			return newUsageError("--sample must be positive, and --min-overlap from 0 to 1")
		case path != "":
			if request.Queries, err = readQueries(path, command.InOrStdin(), defaults); err != nil {
				return newUsageError("--queries: %w", err)
			}
		case defaults.Org != "" || defaults.User != "":
			return newUsageError("--org and --user require --queries")
		default:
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
		return nil
	})
}

// readQueries accepts any line ending, blank lines and a byte order mark.
func readQueries(path string, input io.Reader, defaults client.ComparedQuery) (queries []client.ComparedQuery, err error) {
	var text []byte
	if path == "-" {
		text, err = io.ReadAll(input)
	} else {
		text, err = os.ReadFile(path)
	}
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err != nil {
		return nil, err
	}
	for i, line := range lineEnding.Split(string(text), -1) {
		query := defaults
		switch line = strings.TrimSpace(line); {
		case len(line) == 0:
			continue
		case line[0] != '{':
			query.Query = line
		default:
			if err := json.Unmarshal([]byte(line), &query, json.RejectUnknownMembers(true)); err != nil {
				return nil, fmt.Errorf("line %d: %w", i+1, err)
			}
		}
		if query.Org == "" || query.User == "" {
			return nil, fmt.Errorf("line %d has no org or no user: set --org and --user", i+1)
		}
		queries = append(queries, query)
	}
	if len(queries) == 0 {
		return nil, fmt.Errorf("%s has no query", path)
	}
	return queries, nil
}

func formatShare(share *float64) string {
	if share == nil {
		return "undefined"
	}
	return fmt.Sprintf("%.1f%%", 100**share)
}

func formatComparison(comparison *client.Comparison) table {
	before, after := comparison.Baseline, comparison.Candidate
	formatLatency := func(milliseconds float64) string { return fmt.Sprintf("%.1f ms", milliseconds) }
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
	if len(comparison.ChangedQueries) == 0 {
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

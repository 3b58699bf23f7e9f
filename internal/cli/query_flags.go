package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/cli/queryfile"
)

// queryFlags select the queries of a comparison, and the relevance that its candidate must reach.
type queryFlags struct {
	queriesPath, judgmentsPath string
	defaults                   client.ComparedQuery
	minNDCG                    float64
	// prefix precedes the names of the flags that set defaults.
	prefix string
}

func (f *queryFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.queriesPath, "queries", "", "`FILE`, or -, with a query on each line: text, or the JSON body of a search, with org")
	flags.StringVar(&f.judgmentsPath, "judgments", "", "`FILE` of relevant documents: JSON queries with \"judgments\", or TREC qrels for the IDs of --queries")
	flags.StringVar(&f.defaults.Org, f.prefix+"org", "", "`ORG` of the file's queries that name none")
	flags.StringVar(&f.defaults.User, f.prefix+"user", "", "`USER` of the file's queries that name none")
	flags.StringVar(&f.defaults.Operator, f.prefix+"operator", "", "`OPERATOR` of the file's queries that name none: and (the default) or or")
	flags.Float64Var(&f.minNDCG, "min-ndcg", 0, "exit with code 1, before any cutover, if the new generation's nDCG at 10 on --judgments is below this `VALUE`")
}

// readQueries returns nil if no file is named. With judgments, it returns only the queries that have a relevant document.
func (f *queryFlags) readQueries(input io.Reader) (queries []client.ComparedQuery, _ error) {
	switch {
	case !(f.minNDCG >= 0 && f.minNDCG <= 1) || f.minNDCG > 0 && f.judgmentsPath == "":
		return nil, newUsageError("--min-ndcg must be from 0 to 1, and requires --judgments")
	case f.queriesPath+f.judgmentsPath != "":
	case f.defaults.Org+f.defaults.User+f.defaults.Operator != "":
		return nil, newUsageError("--%[1]sorg, --%[1]suser and --%[1]soperator require --queries or --judgments", f.prefix)
	default:
		return nil, nil
	}
	parsed, err := f.parseFiles(input)
	if errors.Is(err, queryfile.ErrNoReader) {
		return nil, newUsageError("%w: set --%sorg and --%[2]suser", err, f.prefix)
	} else if err != nil {
		return nil, newUsageError("%w", err)
	}
	for _, query := range parsed {
		// Other grades affect no measure, and are nearly all of a TREC pool.
		if maps.DeleteFunc(query.Judgments, func(_ string, grade int) bool { return grade <= 0 }); f.judgmentsPath == "" || len(query.Judgments) > 0 {
			queries = append(queries, query.ComparedQuery)
		}
	}
	if len(queries) == 0 {
		return nil, newUsageError("--judgments: none of the %d queries has a document with a grade above 0", len(parsed))
	}
	return queries, checkRequestSize(queries)
}

// checkRequestSize refuses queries that no router would accept, before a rebuild spends hours on its generation.
func checkRequestSize(queries []client.ComparedQuery) error {
	name := strings.Repeat("g", identifier.MaxBytes)
	encoded, err := json.Marshal(client.CompareRequest{Baseline: name, Candidate: name, Queries: queries})
	if err == nil && len(encoded) > api.MaxCompareRequestBytes {
		return newUsageError("the queries and their judgments with a grade above 0 have %d bytes as JSON, the limit is %d MiB: compare them in parts",
			len(encoded), api.MaxCompareRequestBytes>>20)
	}
	return err
}

func (f *queryFlags) parseFiles(input io.Reader) (queries []queryfile.Query, err error) {
	err = parseTextFile("--queries", f.queriesPath, input, func(text string) (err error) {
		queries, err = queryfile.ParseQueries(text, f.defaults, f.judgmentsPath != "")
		return err
	})
	if err != nil {
		return nil, err
	}
	err = parseTextFile("--judgments", f.judgmentsPath, input, func(text string) (err error) {
		switch isJSON := strings.HasPrefix(strings.TrimSpace(text), "{"); {
		case isJSON == (f.queriesPath != ""):
			return errors.New("expected qrels together with --queries, or JSON queries without it")
		case isJSON:
			queries, err = queryfile.ParseQueries(text, f.defaults, false)
			return err
		default:
			return queryfile.AddQrels(queries, text)
		}
	})
	return queries, err
}

// parseTextFile does nothing if path is empty, and reads input if it is "-".
func parseTextFile(flagName, path string, input io.Reader, parse func(text string) error) error {
	if path == "" {
		return nil
	} else if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return fmt.Errorf("%s: %w", flagName, err)
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	text, err := queryfile.ReadText(input)
	if err == nil {
		err = parse(text)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", flagName, err)
	}
	return nil
}

// checkRelevance enforces --min-ndcg. A mean over some of the queries could hide those that became too slow to answer.
func (f *queryFlags) checkRelevance(comparison *client.Comparison) error {
	switch relevance := comparison.Relevance; {
	case f.minNDCG == 0:
		return nil
	case relevance == nil || relevance.SkippedCount > 0:
		return fmt.Errorf("--min-ndcg needs every judged query, but %d were stale, refused or not started in time", comparison.SkippedCount)
	case relevance.Candidate.NDCGAt10 < f.minNDCG:
		return fmt.Errorf("the nDCG at 10 of %s is %.4f, expected at least %g", comparison.Candidate.Generation, relevance.Candidate.NDCGAt10, f.minNDCG)
	default:
		return nil
	}
}

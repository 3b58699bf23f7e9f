package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newExplainCommand() *cobra.Command {
	var org, id string
	var request client.ExplainRequest
	command := &cobra.Command{
		Use:               "explain QUERY --org ORG --user USER [--id ID]",
		Short:             "Take apart the score of a document that a user may read",
		Example:           "  genswitch explain 'reset vpn' --org acme --user u1 --id t-17 --generation g2",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.Flags().StringVar(&org, "org", "", "the `ORG` to search")
	command.Flags().StringVar(&request.User, "user", "", "the `USER` who searches")
	command.Flags().StringVar(&id, "id", "", "`ID` of the document (default the first hit)")
	command.Flags().StringVar(&request.Syntax, "syntax", "", "operators (default), or plain for pasted text")
	command.Flags().StringVar(&request.Operator, "operator", "", "and or or (default and, and or with --syntax plain)")
	command.Flags().StringVar(&request.Generation, "generation", "", "`NAME` of the generation (default the organization's active one)")
	command.Flags().StringVar(&request.Typos, "typos", "", "off (default) or auto")
	markFlagsRequired(command, "org", "user")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		request.Query = call.arguments[0]
		if id == "" {
			found, err := call.client.Search(ctx, org, client.SearchRequest{
				Query: request.Query, User: request.User, Syntax: request.Syntax, Operator: request.Operator, Typos: request.Typos, Generation: request.Generation, Limit: 1,
			})
			if err != nil {
				return err
			}
			if len(found.Hits) == 0 {
				return fmt.Errorf("the query has no hit in %s: pass --id to see which terms a document lacks", found.Generation)
			}
			id, request.Generation = found.Hits[0].ID, found.Generation
		}
		explanation, err := call.client.Explain(ctx, org, id, request)
		if err != nil {
			return err
		}
		return call.printResult(explanation, formatExplanation(explanation))
	})
}

func formatExplanation(e *client.Explanation) table {
	verdict := fmt.Sprintf("scores %.4f = %.4f (title) + %.4f (best chunk)", e.Score, e.Title.Score, e.Chunk.Score)
	fieldRows, fieldScore := formatFieldMatches(e.Fields)
	if len(e.Fields) > 0 {
		verdict += fmt.Sprintf(" + %.4f (fields)", fieldScore)
	}
	if e.MatchesID {
		verdict = fmt.Sprintf("scores %.4f, above every other hit, since the query is its ID", e.Score)
	} else if e.Factor > 0 && e.Factor < 0.99995 {
		verdict += fmt.Sprintf(", times %.4f (boosts)", e.Factor)
	} else if !e.Matches {
		verdict = "does not match: it lacks a required term or phrase, has an excluded one, or fails a condition"
	}
	rows := table{{fmt.Sprintf("%s version %d in %s (%s) %s", formatCell(e.ID), e.Version, e.Generation, e.Scorer, verdict)}}
	if e.Stale {
		rows = append(rows, []string{"The statistics may lack recent writes."})
	}
	chunkHeading := fmt.Sprintf("Chunk %d of %d, bytes %d to %d", min(e.ChunkIndex+1, e.ChunkCount), e.ChunkCount, e.ChunkStart, e.ChunkEnd) + formatSectionSuffix(e.ChunkSection)
	return slices.Concat(rows, formatField(fmt.Sprintf("Title, boost %g", e.Title.Boost), e.Title), formatField(chunkHeading, e.Chunk), fieldRows)
}

// formatFieldMatches also returns the sum of the scores.
func formatFieldMatches(matches []client.FieldMatch) (rows table, sum float64) {
	if len(matches) > 0 {
		rows = table{nil, {"Fields"}, {"  FIELD", "TERMS", "BOOST", "SCORE"}}
	}
	for _, match := range matches {
		rows = append(rows, []string{"  " + formatCell(match.Field), formatCell(strings.Join(match.Terms, " ")), fmt.Sprint(match.Boost), fmt.Sprintf("%.4f", match.Score)})
		sum += match.Score
	}
	return rows, sum
}

func formatField(heading string, field client.FieldExplanation) table {
	rows := table{
		nil,
		{fmt.Sprintf("%s: %d tokens (average %.1f, N %d)", heading, field.Length, field.AverageLength, field.UnitCount)},
		{"  TERM", "TF", "DF", "IDF", "SCORE"},
	}
	for _, term := range field.Terms {
		rows = append(rows, []string{"  " + formatCell(term.Term), fmt.Sprint(term.Frequency), strconv.FormatUint(term.DocumentFrequency, 10),
			fmt.Sprintf("%.4f", term.IDF), fmt.Sprintf("%.4f", term.Score)})
	}
	return rows
}

package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// analysisColumn is the result of one scheme.
type analysisColumn struct {
	Name   string           `json:"name"`
	Scheme *analysis.Scheme `json:"scheme"`
	Tokens []analysis.Token `json:"tokens"`
	Chunks []analysis.Chunk `json:"chunks"`
}

// analyzeText uses the indexer's analyzer, which stems each distinct word once.
func (c *analysisColumn) analyzeText(text []byte, contentType document.ContentType) {
	analyzer, field := analysis.NewAnalyzer(c.Scheme), &analysis.Field{}
	analyzer.AnalyzeContent(text, contentType, field)
	c.Tokens, c.Chunks = analyzer.GetTokens(field), append([]analysis.Chunk{}, field.Chunks...)
}

func newAnalyzeCommand() *cobra.Command {
	var connection connectionFlags
	var contentType document.ContentType
	var org string
	var generationNames, schemeSources []string
	command := &cobra.Command{
		Use:   "analyze [TEXT]",
		Short: "Show the terms and chunks of a text under several schemes, side by side",
		Long:  "Show the terms and chunks of TEXT, or of standard input, under several schemes. Only --generation needs a cluster.",
		Example: "  genswitch analyze --scheme simple --scheme technical 'Resetting vpnToken at the café'\n" +
			"  genswitch analyze --generation g1 --scheme scheme.yaml < ticket.txt",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection.registerFlags(command)
	command.Flags().StringArrayVar(&generationNames, "generation", nil, "use the scheme of the generation `NAME` (repeatable)")
	command.Flags().StringArrayVar(&schemeSources, "scheme", nil, "use a YAML or JSON `FILE`, a preset or a JSON object (repeatable)")
	command.Flags().TextVar(&contentType, "content-type", contentType, "`TYPE` of the text, as in a put: text/plain or text/html")
	command.Flags().StringVar(&org, "org", "", "apply the schemes' overrides for `ORG`")
	command.MarkFlagsOneRequired("generation", "scheme")
	output := registerJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 && slices.Contains(schemeSources, "-") {
			return newUsageError("--scheme - requires TEXT: standard input cannot hold both")
		}
		columns, err := loadGenerationColumns(command.Context(), &connection, generationNames)
		if err != nil {
			return err
		}
		for _, source := range schemeSources {
			scheme, err := loadScheme(source, command.InOrStdin())
			if err != nil {
				return err
			}
			columns = append(columns, analysisColumn{Name: source, Scheme: scheme})
		}
		text := []byte(strings.Join(arguments, ""))
		if len(arguments) == 0 {
			if text, err = io.ReadAll(command.InOrStdin()); err != nil {
				return err
			}
		}
		var analyses sync.WaitGroup
		for i := range columns {
			columns[i].Scheme = columns[i].Scheme.ResolveOrg(org)
			analyses.Go(func() { columns[i].analyzeText(text, contentType) })
		}
		analyses.Wait()
		if output.usesJSON {
			return output.printResult(map[string]any{"analyses": columns}, nil)
		}
		return output.printResult(nil, formatAnalyses(string(text), columns))
	}
	return command
}

func loadGenerationColumns(ctx context.Context, connection *connectionFlags, names []string) (columns []analysisColumn, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	generations, err := connection.listGenerations(ctx)
	if err != nil {
		return nil, classifyClientError(err)
	}
	for _, name := range names {
		index := slices.IndexFunc(generations, func(generation client.Generation) bool { return generation.Name == name })
		if index < 0 {
			return nil, &exitError{exitRefused, fmt.Errorf("generation %q does not exist", name)}
		}
		scheme, err := analysis.ParseScheme(generations[index].Scheme)
		if err != nil {
			return nil, err
		}
		columns = append(columns, analysisColumn{Name: name, Scheme: scheme})
	}
	return columns, nil
}

// formatAnalyses has a row for each run of overlapping tokens, and marks those whose terms differ.
func formatAnalyses(text string, columns []analysisColumn) table {
	heading, counts := []string{" ", "TEXT"}, []string{" ", ""}
	remaining := make([][]analysis.Token, len(columns))
	for i, column := range columns {
		remaining[i], heading = column.Tokens, append(heading, formatCell(column.Name))
		counts = append(counts, fmt.Sprintf("tokens: %d, chunks: %d", len(column.Tokens), len(column.Chunks)))
	}
	rows := append(make(table, 0, len(remaining[0])+2), heading)
	terms := make([][]string, len(columns))
	for {
		start, end := takeOverlappingTokens(remaining, terms)
		if start == math.MaxInt {
			return append(rows, counts)
		}
		row := append(make([]string, 0, len(heading)), " ", formatCell(text[start:end]))
		for _, columnTerms := range terms {
			row = append(row, cmp.Or(formatCell(strings.Join(columnTerms, " ")), "-"))
			if !slices.Equal(columnTerms, terms[0]) {
				row[0] = "*"
			}
		}
		rows = append(rows, row)
	}
}

// formatToken returns the term of token, followed by its variants in brackets.
func formatToken(token analysis.Token) string {
	if len(token.Variants) == 0 {
		return token.Term
	}
	terms := make([]string, len(token.Variants))
	for i, variant := range token.Variants {
		terms[i] = variant.Term
	}
	return fmt.Sprintf("%s %v", token.Term, terms)
}

// takeOverlappingTokens moves the first run of overlapping tokens from each list in remaining to
// terms, and returns its byte range. start is math.MaxInt if all lists are empty.
func takeOverlappingTokens(remaining [][]analysis.Token, terms [][]string) (start, end int) {
	start = math.MaxInt
	for i, tokens := range remaining {
		if terms[i] = terms[i][:0]; len(tokens) > 0 {
			start = min(start, tokens[0].Start)
		}
	}
	for previousEnd := -1; previousEnd != end; {
		previousEnd = end
		for i, tokens := range remaining {
			for ; len(tokens) > 0 && (tokens[0].Start < end || tokens[0].Start == start); tokens = tokens[1:] {
				end, terms[i] = max(end, tokens[0].End), append(terms[i], formatToken(tokens[0]))
			}
			remaining[i] = tokens
		}
	}
	return start, end
}

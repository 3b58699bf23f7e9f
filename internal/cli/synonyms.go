package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

var (
	escapedCharacter = regexp.MustCompile(`\\u[[:xdigit:]]{4}`)
	// characterToEscape starts with a character that a terminal would interpret, or that parseSynonymSets would not keep.
	characterToEscape = regexp.MustCompile(`[\p{Cc}\x{2028}-\x{202E}\x{2066}-\x{2069}\x{FEFF}]|^\pZ|\pZ$|=>|` + escapedCharacter.String())
)

func newOrgSynonymsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "synonyms ORG [--set FILE]",
		Short: "Show or replace an organization's synonyms",
		Long: `Print the synonyms of ORG, or replace all of them. They hold at once, in every generation.
FILE is like the output: each line has one set of words and phrases, separated by commas, and # starts a comment line.
\u001b stands for the character with that code.`,
		Example: "  echo 'sso, single sign on' | genswitch org synonyms acme --set -",
		Args:    cobra.ExactArgs(1),
	}
	path := command.Flags().String("set", "", "replace the synonyms by those of `FILE`, or of standard input for -")
	version := command.Flags().Int64("version", 0, "`VERSION` of the write (default the current one plus 1)")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		synonyms, err := call.client.GetSynonyms(ctx, call.arguments[0])
		if err != nil {
			return err
		} else if *path == "" {
			return call.printResult(synonyms, formatSynonyms(synonyms))
		}
		err = parseTextFile("--set", *path, command.InOrStdin(), func(text string) (err error) {
			synonyms.Sets, err = parseSynonymSets(text)
			return err
		})
		if err != nil {
			return newUsageError("%w", err)
		}
		switch {
		case command.Flags().Changed("version"):
			synonyms.Version = *version
		case synonyms.Version == math.MaxInt64:
			return &exitError{exitRefused, fmt.Errorf("the synonyms have the highest version, %d: discard it with `genswitch repair --synonyms`", synonyms.Version)}
		default:
			synonyms.Version++
		}
		result, err := call.client.SetSynonyms(ctx, call.arguments[0], *synonyms)
		if err != nil {
			return err
		}
		return call.printResult(result, table{{"RESULT", "VERSION"}, {result.Result, strconv.FormatInt(result.Version, 10)}})
	})
}

func parseSynonymSets(text string) ([][]string, error) {
	reader, sets := csv.NewReader(strings.NewReader(text)), [][]string{}
	reader.Comment, reader.FieldsPerRecord, reader.TrimLeadingSpace = '#', -1, true
	for {
		entries, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return sets, nil
		} else if err != nil {
			return nil, err
		}
		for i, entry := range entries {
			entries[i] = strings.TrimSpace(entry)
		}
		lineNumber, _ := reader.FieldPos(0)
		// A spreadsheet pads short rows with empty cells.
		switch entries = slices.DeleteFunc(entries, func(entry string) bool { return entry == "" }); {
		case strings.Contains(strings.Join(entries, ","), "=>"):
			return nil, fmt.Errorf("line %d has =>, but synonyms hold in both directions: separate the entries by commas", lineNumber)
		case len(entries) == 1:
			return nil, fmt.Errorf("line %d has only the entry %.80q, expected two or more that commas separate", lineNumber, entries[0])
		case len(entries) > 1:
			for i, entry := range entries {
				entries[i] = unescapeSynonym(entry)
			}
			sets = append(sets, entries)
		}
	}
}

// formatSynonyms is the inverse of parseSynonymSets.
func formatSynonyms(synonyms *client.Synonyms) table {
	rows := table{{fmt.Sprintf("# version %d", synonyms.Version)}}
	for _, set := range synonyms.Sets {
		entries := make([]string, len(set))
		for i, entry := range set {
			if entries[i] = escapeSynonym(entry); strings.ContainsAny(entries[i], `,"`) || strings.HasPrefix(entry, "#") {
				entries[i] = `"` + strings.ReplaceAll(entries[i], `"`, `""`) + `"`
			}
		}
		rows = append(rows, []string{strings.Join(entries, ", ")})
	}
	return rows
}

func escapeSynonym(entry string) string {
	return characterToEscape.ReplaceAllStringFunc(entry, func(match string) string {
		character, byteCount := utf8.DecodeRuneInString(match)
		return fmt.Sprintf(`\u%04x%s`, character, match[byteCount:])
	})
}

func unescapeSynonym(entry string) string {
	return escapedCharacter.ReplaceAllStringFunc(entry, func(match string) string {
		code, _ := strconv.ParseUint(match[len(`\u`):], 16, 16) // The pattern has four digits.
		return string(rune(code))
	})
}

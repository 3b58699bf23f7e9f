// Package queryfile reads the queries of a comparison, and their relevance judgments.
package queryfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/genswitch/genswitch/api"
)

const maxFileBytes = 64 << 20

// ErrNoReader means that neither a query nor the defaults say who searches.
var ErrNoReader = errors.New("no org or no user")

// Query is a line of a file of queries.
type Query struct {
	api.ComparedQuery
	// ID is the name that a qrels file has for the query, or empty.
	ID string
}

// queryLine also has the fields of the BEIR collections' queries.jsonl.
type queryLine struct {
	api.ComparedQuery
	ID       jsontext.Value `json:"id"`
	BEIRID   string         `json:"_id"`
	BEIRText string         `json:"text"`
	Metadata jsontext.Value `json:"metadata"`
}

// ReadText reads UTF-8, or UTF-16 with a byte order mark.
func ReadText(input io.Reader) (string, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if len(text) > maxFileBytes {
		return "", fmt.Errorf("the file exceeds the limit of %d MiB", maxFileBytes>>20)
	}
	return string(text), err
}

// iterateLines yields the lines that are not blank, trimmed and numbered from 1.
func iterateLines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		lineNumber := 0
		for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)) {
			lineNumber++
			if line = strings.TrimSpace(line); line != "" && !yield(lineNumber, line) {
				return
			}
		}
	}
}

// ParseQueries reads a query from each line: JSON or text. If hasIDs, a line of text starts with an ID and a tab or space.
func ParseQueries(text string, defaults api.ComparedQuery, hasIDs bool) (queries []Query, _ error) {
	for lineNumber, line := range iterateLines(text) {
		query, err := parseQuery(line, defaults, hasIDs)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		case query.Org == "" || query.User == "":
			return nil, fmt.Errorf("line %d has %w", lineNumber, ErrNoReader)
		case hasIDs && query.ID == "":
			return nil, fmt.Errorf(`line %d has no ID for the judgments to name: expected "ID<TAB>text", or JSON with "id"`, lineNumber)
		case len(queries) == api.MaxComparedQueries:
			return nil, fmt.Errorf("the file exceeds the limit of %d queries", api.MaxComparedQueries)
		}
		queries = append(queries, query)
	}
	if len(queries) == 0 {
		return nil, errors.New("the file has no query")
	}
	return queries, nil
}

func parseQuery(line string, defaults api.ComparedQuery, hasID bool) (Query, error) {
	query := Query{ComparedQuery: defaults}
	if line[0] != '{' {
		if end := strings.IndexAny(line, "\t "); hasID && end >= 0 {
			query.ID, line = line[:end], strings.TrimSpace(line[end:])
		}
		query.Query = line
		return query, nil
	}
	parsed := queryLine{ComparedQuery: defaults}
	err := json.Unmarshal([]byte(line), &parsed, json.RejectUnknownMembers(true))
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok && errors.Is(err, json.ErrUnknownName) {
		return query, fmt.Errorf("unknown field %.100q", semantic.JSONPointer[1:])
	} else if ok {
		return query, fmt.Errorf("field %.100q has a value of the wrong type", strings.TrimPrefix(string(semantic.JSONPointer), "/"))
	}
	query = Query{parsed.ComparedQuery, cmp.Or(string(parsed.ID), parsed.BEIRID)}
	if query.Query = cmp.Or(query.Query, parsed.BEIRText); err == nil && parsed.ID.Kind() == '"' {
		err = json.Unmarshal(parsed.ID, &query.ID)
	}
	return query, err
}

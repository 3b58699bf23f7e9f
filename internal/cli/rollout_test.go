package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestSchemeFormsAreEquivalent(t *testing.T) {
	expected, err := loadScheme("technical", nil)
	if err != nil {
		t.Fatal(err)
	}
	_, printed, _ := runArguments(t, "scheme technical", "")
	for _, text := range []string{
		printed,
		"\ufeff" + strings.ReplaceAll(printed, "\n", "\r\n"),
		"\ufeff" + strings.ReplaceAll(string(expected.EncodeJSON()), "{", "{\n\t"),
		"# A comment\npreset: multilingual\nanalyzer: {filters: [join_lines, strip_ansi, strip_ruby, keep_emoji, join_words, number_variants, transliterate_umlauts, " +
			"english_compounds, identifier_parts, fold_unicode, keep_unstemmed, stem_english]}",
	} {
		if actual, err := loadScheme("-", strings.NewReader(text)); err != nil || !bytes.Equal(actual.EncodeJSON(), expected.EncodeJSON()) {
			t.Errorf("scheme is %+v with error %v for:\n%s", actual, err, text)
		}
	}
	for _, preset := range analysis.Presets {
		if _, err := loadScheme(preset.Name, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestSchemeErrorsNameTheField(t *testing.T) {
	for text, expected := range map[string]string{
		"preset: english\nchunker: {type: window, size: 0}": "scheme.chunker.size is 0",
		"preset: english\nscorer: {type: bm25, k2: 1}":      "scheme.scorer.k2 is an unknown field",
		"preset: [french]":                    "scheme.preset: no preset",
		"analyzer: {tokenizer: 5}":            "scheme.analyzer.tokenizer has an invalid type",
		"preset: english\npreset: technical":  `"preset" already defined`,
		"analyzer:\n  tokenizer: a\n filters": "line 2",
		"":                                    "scheme.analyzer.tokenizer",
	} {
		if code, _, errorOutput := runArguments(t, "scheme -", text); code != exitUsage || !strings.Contains(errorOutput, expected) {
			t.Errorf("%q: exit code %d, expected %d and %q in: %s", text, code, exitUsage, expected, errorOutput)
		}
	}
}

func TestAnalyzeAlignsSchemes(t *testing.T) {
	_, output, _ := runArguments(t, "analyze --scheme simple --scheme technical", "Resetting vpnToken vpn")
	var rows []string
	for line := range strings.Lines(output) {
		rows = append(rows, strings.Join(strings.Fields(line), " "))
	}
	expected := []string{"TEXT simple technical", "* Resetting resetting reset [resetting]", "* vpnToken vpntoken vpntoken [vpn token]", "vpn vpn vpn", "tokens: 3, chunks: 1 tokens: 3, chunks: 1"}
	if !slices.Equal(rows, expected) {
		t.Errorf("rows are %q, expected %q", rows, expected)
	}
}

func TestRebuildReattachesAndRespectsGate(t *testing.T) {
	generation := func(state string) string {
		return fmt.Sprintf(`{"name": "g7", "state": %q, "scheme": %s}`, state, analysis.Presets[2].SchemeJSON)
	}
	for _, test := range []struct {
		name, state, gate, flags string
		expectedCode             int
		expectedText             string
	}{
		{"timeout", "building", "", "--timeout 400ms", exitIncomplete, "the build of g7 continues"},
		{"mismatch", "ready", `{"checks": [{"name": "documents", "measured": 2, "unit": "failures"}]}`, "", exitRefused, "2 failures"},
		{"lag", "ready", `{"checks": [{"name": "lag", "threshold": 5, "unit": "seconds"}]}`, "--gate-timeout 0s", exitRefused, "under 5 seconds"},
		{"stage", "ready", `{"passed": true}`, "--percent 10", exitSuccess, "g7 for 10%"},
	} {
		t.Run(test.name, func(t *testing.T) {
			startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				responses := map[string]string{
					"GET /v1/generations":            `{"generations": [` + generation("building") + `]}`,
					"GET /v1/generations/g7":         generation(test.state),
					"GET /v1/route":                  `{"active": "g1", "epoch": 4}`,
					"POST /v1/generations/g7/verify": test.gate,
				}
				if test.expectedCode == exitSuccess {
					responses[`POST /v1/generations/g7/cutover {"if_epoch":4,"percent":10}`] = `{"active": "g1", "rollout": {"generation": "g7", "percent": 10}}`
				}
				call := strings.TrimSpace(request.Method + " " + request.URL.Path + " " + string(body))
				if responses[call] == "" {
					t.Errorf("unexpected request %s", call)
				}
				_, _ = io.WriteString(writer, responses[call])
			})
			code, output, errorOutput := runArguments(t, "rebuild --scheme technical --cutover "+test.flags, "")
			if code != test.expectedCode || !strings.Contains(output+errorOutput, test.expectedText) {
				t.Errorf("exit code %d, expected %d and %q in:\n%s%s", code, test.expectedCode, test.expectedText, errorOutput, output)
			}
			if _, output, _ := runArguments(t, "__complete rollback --from g", ""); !strings.HasPrefix(output, "g7\tbuilding") {
				t.Errorf("completions are %q, expected g7", output)
			}
		})
	}
}

func TestProgressShowsRateAndTimeLeft(t *testing.T) {
	var output strings.Builder
	display, start := newBuildDisplay(&output), time.Unix(1, 0)
	for i := range uint64(2) {
		progress := client.Progress{DocumentsDone: 10 + 40*i, DocumentsTotal: 100, BytesDone: 10e6 + 40e6*i, BytesTotal: 100e6, ETASeconds: 4.5}
		display.showProgress(&client.Generation{State: client.StateBuilding, Progress: progress}, start.Add(time.Duration(i)*4*time.Second))
	}
	if expected := "[##########----------]  50%  50/100 documents, 10.0 MB/s, 5s left\n"; !strings.HasSuffix(output.String(), expected) {
		t.Errorf("output is %q, expected it to end with %q", output.String(), expected)
	}
}

func TestQueryFileAndTerminalEscapes(t *testing.T) {
	const text = "\ufeffvpn reset\r\n\r\n" + `{"org": "b", "query": "\u001b[2J", "filter": {"a": 1}}`
	files := queryFlags{queriesPath: "-", defaults: client.ComparedQuery{Org: "a", User: "u"}}
	queries, err := files.readQueries(strings.NewReader(text))
	if err != nil || len(queries) != 2 || queries[0].Query != "vpn reset" || queries[1].Org != "b" || queries[1].User != "u" || string(queries[1].Filter) != `{"a": 1}` {
		t.Fatalf("queries are %+v with error %v", queries, err)
	}
	if cell := formatCell(queries[1].Query); cell != `\x1b[2J` {
		t.Errorf("cell is %q, expected the escape character spelled out", cell)
	}
	if _, err := (&queryFlags{queriesPath: "-"}).readQueries(strings.NewReader("\nvpn")); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("error is %v, expected it to name line 2", err)
	}
}

func TestTableAlignsWideCharactersAndSections(t *testing.T) {
	var output strings.Builder
	if err := (table{{"東京", "a"}, {"e\u0301", "b"}, {"a heading"}, {"x", "c"}, nil}).writeText(&output); err != nil {
		t.Fatal(err)
	}
	if expected := "東京  a\ne\u0301     b\na heading\nx  c\n\n"; output.String() != expected {
		t.Errorf("output is %q, expected %q", output.String(), expected)
	}
}

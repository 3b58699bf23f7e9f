package query

import (
	"encoding/base64"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/highlight"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

// htmlEmail is a body with an inline image of 1 MB, and a match in it.
type htmlEmail struct {
	highlighter          *highlight.Highlighter
	match                highlight.MatchedBody
	body, compressedBody []byte
}

func newHTMLEmail(t testing.TB, template string) htmlEmail {
	scheme, err := analysis.ParseScheme([]byte(`{"analyzer": {"tokenizer": "unicode", "strip_html": true}}`))
	require.NoError(t, err)
	image := make([]byte, 750_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image)
	body := strings.NewReplacer(
		"IMAGE", `<img src="data:image/png;base64,`+base64.StdEncoding.EncodeToString(image)+`">`, "TEXT", strings.Repeat("more words ", 100),
	).Replace(template)
	start := uint32(strings.Index(body, "printer "))
	_, compressedBody, err := document.DecodeTitle(document.EncodeContent(nil, []byte(body), nil).Text)
	require.NoError(t, err)
	return htmlEmail{highlight.NewHighlighter(parser.ParseQuery(scheme, "printer", false).Plan), highlight.MatchedBody{ChunkStart: start, ChunkEnd: start + 7}, []byte(body), compressedBody}
}

func TestHTMLSnippetReadsTheWholeBodyOnlyIfItDependsOnIt(t *testing.T) {
	for template, expectedNeed := range map[string]bool{
		"<style>p {}</style><p>printer TEXT</p>IMAGE": false,
		"<p>printer </p>IMAGE TEXT":                   true,
		"printer <script>TEXT IMAGE</script> end":     true,
		"printer <!-- TEXT IMAGE --> end":             true,
	} {
		email, text := newHTMLEmail(t, template), &pb.HitText{}
		require.NoError(t, fillSnippet(text, email.highlighter, email.match, email.compressedBody, highlight.Budget{}, func([]byte, bool) error { return nil }))
		readWholeBody := func(int, int) ([]byte, int, error) { return email.body, 0, nil }
		if expected, _, _ := email.highlighter.BuildSnippet(email.match, readWholeBody, highlight.Budget{}); text.Snippet != expected {
			t.Errorf("%s: snippet is %q, expected %q", template, text.Snippet, expected)
		}
		if _, end := email.highlighter.GetSourceRange(email.match); email.highlighter.NeedsWholeBody(email.match, email.body[:end]) != expectedNeed {
			t.Errorf("%s: NeedsWholeBody is %t, expected %t", template, !expectedNeed, expectedNeed)
		}
	}
}

func BenchmarkHTMLSnippet(b *testing.B) {
	for name, template := range map[string]string{"prefix": "<p>printer TEXT</p>IMAGE", "whole": "<p>printer </p>IMAGE TEXT"} {
		b.Run(name, func(b *testing.B) {
			email := newHTMLEmail(b, template)
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, fillSnippet(&pb.HitText{}, email.highlighter, email.match, email.compressedBody, highlight.Budget{}, func([]byte, bool) error { return nil }))
			}
		})
	}
}

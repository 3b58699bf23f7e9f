package analysis

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/base/document"
)

func parseHTMLScheme(t testing.TB) *Scheme {
	scheme, err := ParseScheme([]byte(`{"analyzer":{"tokenizer":"unicode","filters":["lowercase","cjk_bigrams"],"strip_html":true},"chunker":{"type":"paragraph"}}`))
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := ParseScheme(scheme.EncodeJSON()); err != nil || !decoded.Analyzer.StripHTML {
		t.Fatalf("EncodeJSON=%s, error=%v, expected strip_html", scheme.EncodeJSON(), err)
	}
	return scheme
}

func TestExtractVisibleText(t *testing.T) {
	for source, expected := range map[string]string{
		`<!DOCTYPE html><p class="x>y">One</p><P>two<br>three<br/><br>four`:        "One\n\ntwo\nthree\n\nfour",
		`a<script>if (b<c) d("</p>")</script><style>e{}</style><!-- f --> g`:       "a g",
		`<template>a<template>b</template>c</template>d<noscript>e</noscript>`:     "d",
		"un<b>believ</b>able <td>a</td><td>b</td><img alt=c>d":                     "unbelievable a b d",
		"caf&eacute; &lt;b&gt; &#x6771;&#20140; &copy2024 R&D &unknown; &amp;amp;": "café <b> 東京 ©2024 R&D &unknown; &amp;",
		"  1 < 2 \r\n and\r\n\r\nso on <a href=":                                   "1 < 2 and\n\nso on <a href=",
	} {
		var visible VisibleText
		if visible.Extract([]byte(source), document.Undeclared); string(visible.Text) != expected {
			t.Errorf("source=%q: text=%q, expected %q", source, visible.Text, expected)
		}
	}
}

func TestHTMLTokensHaveSourceOffsets(t *testing.T) {
	scheme, source := parseHTMLScheme(t), "<h1>Caf&eacute;</h1>\n<p>re<b>set</b>  &Eacute;cole&nbsp;<i>x</i></p>"
	tokens := scheme.Analyze([]byte(source))
	var actual []string
	for _, token := range tokens {
		actual = append(actual, token.Term+"="+source[token.Start:token.End])
	}
	if expected := []string{"café=Caf&eacute;", "reset=re<b>set", "école=&Eacute;cole", "x=x"}; !slices.Equal(actual, expected) {
		t.Errorf("tokens=%q, expected %q", actual, expected)
	}
	if chunks, expected := scheme.SplitChunks([]byte(source), tokens), []Chunk{{0, 1}, {1, 4}}; !slices.Equal(chunks, expected) {
		t.Errorf("chunks=%v, expected %v", chunks, expected)
	}
}

func TestHTMLAnalyzerEqualsAnalyze(t *testing.T) {
	scheme, random := parseHTMLScheme(t), rand.New(rand.NewPCG(1, 2))
	parts := strings.Split("<|>|</|p|b|script|template|<p>|<b>|<br>|<!--|-->|&|#|amp|;|&fjlig;|&nGt;|&#0;|x|41|東京|é| |\n|\x00|\xff|\"|=", "|")
	analyzer, field := NewAnalyzer(scheme), Field{}
	for range 5000 {
		var source []byte
		for range random.IntN(30) {
			source = append(source, parts[random.IntN(len(parts))]...)
		}
		analyzer.AnalyzeField(source, &field)
		actual, expected := analyzer.GetTokens(&field), scheme.Analyze(source)
		for i := range field.Terms {
			if field.Starts[i] >= field.Ends[i] || int(field.Ends[i]) > len(source) {
				t.Fatalf("source=%q: token=%+v, expected a non-empty range of the source", source, actual[i])
			}
		}
		if !reflect.DeepEqual(actual, expected) || !slices.IsSorted(field.Starts) || !slices.Equal(field.Chunks, scheme.SplitChunks(source, expected)) {
			t.Fatalf("source=%q: tokens=%v, chunks=%v, expected %v", source, actual, field.Chunks, expected)
		}
	}
}

func BenchmarkAnalyzeHTML(b *testing.B) {
	const paragraph = `<p class="reply">Please <a href="/kb/17">reset the VPN token</a> &amp; restart the laptop before you call us again.</p>` + "\n"
	for _, paragraphCount := range []int{2, 60_000} {
		for _, scheme := range []*Scheme{parseHTMLScheme(b), parseHTMLScheme(b).WithoutHTML()} {
			source, analyzer, field := []byte(strings.Repeat(paragraph, paragraphCount)), NewAnalyzer(scheme), Field{}
			b.Run(fmt.Sprintf("bytes=%d/strip_html=%t", len(source), scheme.Analyzer.StripHTML), func(b *testing.B) {
				b.SetBytes(int64(len(source)))
				for b.Loop() {
					analyzer.AnalyzeField(source, &field)
				}
			})
		}
	}
}

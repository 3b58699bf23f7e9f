package analysis

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
)

// formatTerms returns the terms of text with their positions.
func formatTerms(scheme *Scheme, text string, contentType document.ContentType) (terms []Variant) {
	analyzer, field := NewAnalyzer(scheme), new(Field)
	analyzer.AnalyzeContent([]byte(text), contentType, field)
	for _, token := range analyzer.GetTokens(field) {
		terms = append(terms, Variant{Term: token.Term, Start: token.Position})
		for _, variant := range token.Variants {
			terms = append(terms, Variant{Term: variant.Term, Start: token.Position})
		}
	}
	return terms
}

// checkPresetTerms requires that each source has the terms of its plain text under every preset with the words tokenizer.
func checkPresetTerms(t *testing.T, contentType document.ContentType, textBySource map[string]string) {
	for _, preset := range Presets[1:] {
		scheme := mustParseScheme(t, preset.SchemeJSON)
		for source, text := range textBySource {
			assert.Equal(t, formatTerms(scheme, text, document.PlainText), formatTerms(scheme, source, contentType), "%s: %q", preset.Name, source)
		}
	}
}

func TestOneLineBreakDividesNoWordOfAScriptWithoutSpaces(t *testing.T) {
	textBySource := map[string]string{
		"請求\n書": "請求書", "打\r\n印\r\n机": "打印机", "サーバ \r\n\tー": "サーバー", "เครื่\nอง": "เครื่อง", "프린\n터": "프린터", "カ\u3099\nス": "カ\u3099ス", "𠮷\n野": "𠮷野",
		strings.Repeat("ascii\n", 20) + "請求\n書": strings.Repeat("ascii ", 20) + "請求書",
		"請求\n\n書": "請求 書", "請求\r\n \r\n書": "請求 書", "請求。\n書": "請求 書", "請求\n> 書": "請求 書", "log\nin": "log in", "VPN\n接続\nOK": "VPN 接続 OK", "請求\n": "請求",
	}
	checkPresetTerms(t, document.PlainText, textBySource)
	checkPresetTerms(t, document.HTML, textBySource)
	checkPresetTerms(t, document.HTML, map[string]string{
		"<p>請求\n  <b>書</b>": "請求書", "<i>請求</i>\n<!-- a -->\n<i>書</i>": "請求書", "請求<br>\n書": "請求書", "請求\n&#26360;": "請求書",
		"請求<br><br>書": "請求 書", "<li>請求\n<li>書": "請求 書", "請求\n<b> 書</b>": "請求書", "請求 書": "請求 書",
	})
}

func TestRubyAnnotationDividesNoWord(t *testing.T) {
	checkPresetTerms(t, document.HTML, map[string]string{
		"<ruby>領収<rt>りょうしゅう</rt></ruby>書の": "領収書の", "ご<ruby>返<rt>へん</rt>金<rt>きん</rt></ruby>": "ご返金",
		"<ruby>返<rp>(</rp><rt>へん</rt><rp>)</rp></ruby>金": "返金", "<RUBY><rb>返<rb>金<rp>(<rt>へん<rt>きん<rp>)</RUBY>の": "返金の",
		"<ruby><rb>返<rt>へん<rb>金<rt>きん</ruby>": "返金", "<ruby>東<rtc><rt>とう</rt>east</rtc>京<rtc>capital</ruby>都": "東京都",
		"<ruby><ruby>東<rt>とう</rt>南<rt>なん</rt></ruby><rt>たつみ</rt></ruby>角": "東南角", "<ruby>東<rt><ruby>a<rt>b</rt></ruby>c<br><b>d</b></rt>京</ruby>": "東京",
		"<ruby>\n  返\n  <rt>へん</rt>\n  金\n  <rt>きん</rt>\n</ruby>の": "返金の",
		"<p><ruby>返<rt>へん</p><p>金":                                 "返 金", "<td><ruby>返<rt>へん<td>金": "返 金", "a<rt>b</rt>c": "a b c",
	})
}

func TestControlSequencesAddNoTokens(t *testing.T) {
	checkPresetTerms(t, document.PlainText, map[string]string{
		"\x1b[31mFATAL\x1b[0m \x1b[1;33mdeadlock\x1b[m": "FATAL deadlock", "dead\x1b[01;31m\x1b[Klock\x1b[m\x1b[K": "deadlock", "\x1b[38:2::255:0:0mred\x1b(B\x1b[m x": "red x",
		"\x1b[?25lget\x1b[1mUser": "getUser", "a\x1b[10;1Hb\x1b[2Cc": "a b c", "\x1b]8;;https://a.example/b\x1b\\link\x1b]8;;\x07 x": "link x", "請求\x1b[0m\n\x1b[1m書": "請求書",
		"\x1b[0m": "", "a\x1bb \x1b[12 c \x1b]d e\x1b[": "a b 12 c d e", "[33mx": "33mx",
	})
	scheme := mustParseScheme(t, Presets[2].SchemeJSON)
	require.Equal(t, scheme.AnalyzeQuery("FATAL deadlock", false), scheme.AnalyzeQuery("FATAL\x1b[0m \x1b[33mdeadlock", false))
	tokens := scheme.Analyze([]byte("\x1b[1ma\x1b[mb\x1b[m 請\r\n求"))
	require.Equal(t, []int{4, 9, 13, 21}, []int{tokens[0].Start, tokens[0].End, tokens[1].Variants[0].Start, tokens[1].Variants[0].End})
}

func TestAnalyzerEqualsAnalyzeUnderTextFilters(t *testing.T) {
	parts := []string{"\x1b", "\x1b[1m", "\x1b[2C", "[", "m", "]", "\a", "\n", "\n", "\r\n", " ", "東", "ก\u0e31", "a", "-", "🔥", "<ruby>", "<rt>", "</rt>", "</ruby>", "<br>", "&amp;"}
	random := rand.New(rand.NewPCG(7, 7))
	for i := range 200 {
		scheme := generateScheme(random)
		scheme.Analyzer.Filters, scheme.Analyzer.StripHTML = append([]string{filterJoinLines, filterStripANSI, filterStripRuby}, scheme.Analyzer.Filters...), i%2 == 0
		analyzer, field := NewAnalyzer(scheme), new(Field)
		for range 50 {
			var text []byte
			for range random.IntN(40) {
				text = append(text, parts[random.IntN(len(parts))]...)
			}
			checkAnalyzer(t, analyzer, field, text)
		}
	}
}

func TestSchemeWithoutTextFiltersKeepsItsTerms(t *testing.T) {
	scheme := buildScheme(tokenizerWords)
	require.Equal(t, formatTerms(scheme, "請 求 せい 書 1mx", document.PlainText), formatTerms(scheme, "請\n<ruby>求<rt>せい</rt></ruby>書\x1b[1mx", document.HTML))
}

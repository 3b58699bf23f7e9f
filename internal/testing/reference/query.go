package reference

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	quoteClass = `"“”„‟«»＂「」『』〝〞〟`
	// wordRune excludes the quotes and the runes of unicode.IsSpace.
	wordRune = `[^` + quoteClass + `\t-\r\x{85}\p{Z}]`
)

// itemPattern matches one query item: a word whose hyphen is no operator, or else an optional minus
// sign and field, and then a phrase or a word.
var itemPattern = regexp.MustCompile(
	`(-(?:-|\p{Sc}?[.,]?\p{Nd})` + wordRune + `*)|(-?)(title:)?(?:[` + quoteClass + `]([^` + quoteClass + `]*).?|(` + wordRune + `+))`)

// A sequence matches where its terms occur at the same position differences.
type sequence struct {
	analysis.Sequence
	isTitleOnly bool
}

// A group is an item or several that OR joins. It matches where any of its sequences does.
type group struct {
	sequences                         []sequence
	isExcluded, hasPhrase, isStopWord bool
}

type query struct {
	matchesAll                bool
	required, words, excluded []group
	// scoredTerms and scoredPrefixes are distinct. Each prefix is a sequence of one term.
	scoredTerms    []string
	scoredPrefixes []analysis.Sequence
}

func parseGroups(scheme *analysis.Scheme, text string, matchAny bool) (groups []group) {
	items := itemPattern.FindAllStringSubmatch(text, -1)
	isExcluded := func(item []string) bool { return item[2] != "" }
	isQuoted := func(item []string) bool { return item[1]+item[5] == "" }
	for first, last := 0, 0; first < len(items); first = last + 1 {
		members := [][]string{items[first]}
		for last = first; last+2 < len(items) && items[last+1][0] == "OR" && !isExcluded(items[last]) &&
			!isExcluded(items[last+2]); last += 2 {
			members = append(members, items[last+2])
		}
		g := group{isExcluded: isExcluded(items[first]), hasPhrase: slices.ContainsFunc(members, isQuoted)}
		for _, item := range members {
			word, isTitleOnly := item[1]+item[5], item[3] != ""
			isPrefix := strings.HasSuffix(word, "*")
			analyzed := scheme.AnalyzeQuery(item[4]+strings.TrimRight(word, "*"), isPrefix)
			g.isStopWord = analyzed.IsOptional && len(members) == 1 && !g.isExcluded && !g.hasPhrase && !isPrefix && !isTitleOnly
			alternatives := analyzed.Alternatives
			if matchAny && !g.isExcluded && !g.hasPhrase && len(alternatives) > 0 {
				alternatives = append(splitSequence(alternatives[0]), alternatives[1:]...)
			}
			for _, alternative := range alternatives {
				g.sequences = append(g.sequences, sequence{alternative, isTitleOnly})
			}
		}
		if len(g.sequences) > 0 {
			groups = append(groups, g)
		}
	}
	return groups
}

// splitSequence returns a sequence for each term of whole.
func splitSequence(whole analysis.Sequence) (parts []analysis.Sequence) {
	for _, term := range whole.Terms {
		parts = append(parts, analysis.Sequence{Terms: []analysis.QueryTerm{{Text: term.Text}}})
	}
	parts[len(parts)-1].Prefix = whole.Prefix
	return parts
}

func parseQuery(scheme *analysis.Scheme, text string, matchAny bool) query {
	q, groups := query{matchesAll: strings.TrimSpace(text) == "*"}, parseGroups(scheme, text, matchAny)
	hasOtherItem := slices.ContainsFunc(groups, func(g group) bool { return !g.isExcluded && !g.isStopWord })
	isSeen := map[string]bool{}
	isNew := func(value any) bool {
		key := fmt.Sprintf("%#v", value)
		defer func() { isSeen[key] = true }()
		return !isSeen[key]
	}
	for _, g := range groups {
		switch {
		case g.isExcluded:
			q.excluded = append(q.excluded, g)
		case !matchAny && g.isStopWord && hasOtherItem:
		case !matchAny || g.hasPhrase:
			q.required = append(q.required, g)
		case isNew(g.sequences):
			q.words = append(q.words, g)
		}
	}
	for _, s := range q.listSequences() {
		for _, part := range s.Parts {
			s.Terms = slices.Concat([]analysis.QueryTerm{{Text: part.Text}, {Text: part.Pair}}, s.Terms)
		}
		for _, part := range splitSequence(s.Sequence) {
			switch {
			case part.Terms[0].Text+part.Prefix == "" || !isNew(part):
			case part.Prefix != "":
				q.scoredPrefixes = append(q.scoredPrefixes, part)
			default:
				q.scoredTerms = append(q.scoredTerms, part.Terms[0].Text)
			}
		}
	}
	return q
}

// listSequences returns the sequences that are not excluded.
func (q query) listSequences() (sequences []sequence) {
	for _, g := range slices.Concat(q.required, q.words) {
		sequences = append(sequences, g.sequences...)
	}
	return sequences
}

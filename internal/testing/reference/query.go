package reference

import (
	"regexp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// itemPattern matches one query item: an optional minus sign, then a phrase or a word.
// The class of a word excludes the quote and the runes of unicode.IsSpace.
var itemPattern = regexp.MustCompile(`(-?)(?:"([^"]*)"?|([^"\t-\r\x{85}\p{Z}]+))`)

// A phrase matches where its terms occur at the same position differences.
type phrase []analysis.Token

// A prefix matches the terms that start with text, and the term stem.
type prefix struct{ text, stem string }

type query struct {
	// prefixes is distinct.
	prefixes, excludedPrefixes []prefix
	bareTerms                  []string
	phrases                    []phrase
	exclusions                 []phrase
	// scoredTerms holds the distinct terms of bareTerms and phrases, in query order.
	scoredTerms []string
}

func parseQuery(scheme *analysis.Scheme, text string) query {
	var q query
	isScored := map[string]bool{}
	for _, item := range itemPattern.FindAllStringSubmatch(text, -1) {
		sign, quoted, word := item[1], item[2], item[3]
		stripped := strings.TrimRight(word, "*")
		tokens := scheme.WithoutHTML().Analyze([]byte(quoted + stripped))
		if parts, found := scheme.AnalyzePrefixWord([]byte(stripped)); found && stripped != word {
			last := prefix{parts.Prefix, parts.Stem}
			if sign == "" {
				if tokens = parts.LeadingTokens; !slices.Contains(q.prefixes, last) {
					q.prefixes = append(q.prefixes, last)
				}
			} else if len(parts.LeadingTokens) == 0 {
				tokens, q.excludedPrefixes = nil, append(q.excludedPrefixes, last)
			}
		}
		switch {
		case len(tokens) == 0 || item[0] == "-":
			continue
		case sign != "":
			q.exclusions = append(q.exclusions, tokens)
			continue
		case word == "":
			q.phrases = append(q.phrases, tokens)
		}
		for _, token := range tokens {
			if word != "" {
				q.bareTerms = append(q.bareTerms, token.Term)
			}
			if !isScored[token.Term] {
				isScored[token.Term] = true
				q.scoredTerms = append(q.scoredTerms, token.Term)
			}
		}
	}
	return q
}

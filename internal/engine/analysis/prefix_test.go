package analysis

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestSourcePrefixOccursInASCIIText(t *testing.T) {
	// The parts include every ending and exception of the English stemmer.
	parts := strings.Fields(`a b c d l y Y t bb at bl iz ' 's 's' s ss us sses ied ies eed eedly ed edly ing ingly ying tional enci ency
		anci ancy abli ably entli izer ization ational ation ator alism aliti ality alli fulness ousli ousness iveness iviti ivity
		biliti bility bli bly ogi ogy fulli lessli li ly alize icate iciti icity ical ful ness ative al ance ence er ic able ible
		ant ement ment ent ism ate iti ous ive ize ion e skis skies dying lying tying idly gently ugly early only singly sky news
		gener commun arsen possi Resett HTTP _ . - 1`)
	random := rand.New(rand.NewPCG(1, 1))
	for _, analyzer := range []string{
		"unicode split_identifiers lowercase fold_accents cjk_bigrams stem_english", "whitespace stem_english",
		"simple stop_english lowercase", "whitespace fold_accents cjk_bigrams split_identifiers",
	} {
		scheme := buildScheme(analyzer)
		for range 100_000 {
			text := ""
			for range 1 + random.IntN(4) {
				if text += parts[random.IntN(len(parts))]; random.IntN(20) == 0 {
					text += string(rune(random.IntN(128)))
				}
			}
			for _, token := range scheme.Analyze([]byte(text)) {
				prefix, isKnown := scheme.GetSourcePrefix([]byte(token.Term))
				if !isKnown || len(prefix) == 0 || !strings.Contains(strings.ToLower(text), strings.ToLower(string(prefix))) {
					t.Fatalf("%s: text=%q, term=%q, prefix=%q, isKnown=%t", analyzer, text, token.Term, prefix, isKnown)
				}
			}
		}
	}
	for _, analyzer := range []string{"simple stem_irish", "whitespace stem_english split_identifiers"} {
		if _, isKnown := buildScheme(analyzer).GetSourcePrefix([]byte("term")); isKnown {
			t.Errorf("%s: isKnown=true, expected false", analyzer)
		}
	}
}

package analysis

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
)

func TestEnglishStemmerMatchesSnowball(t *testing.T) {
	parts := strings.Fields(`gener commun arsen s ies ied sses us y ly e ll tt at bl iz skis skies dying lying tying idly gently singly ugly
		early only sky news howe atlas cosmos bias andes inning outing canning herring earring proceed exceed succeed`)
	for _, rules := range []*suffixRules{&step1bRules, &step2Rules, &step3Rules, &step4Rules} {
		for _, group := range rules {
			for _, rule := range group {
				parts = append(parts, rule.suffix)
			}
		}
	}
	const letters = "abcdefghijklmnopqrstuvwxyz0359aeiouyaeiou"
	random := rand.New(rand.NewPCG(1, 2))
	for range 500_000 {
		var word string
		for range 1 + random.IntN(7) {
			if random.IntN(3) == 0 {
				word += parts[random.IntN(len(parts))]
			} else {
				word += string(letters[random.IntN(len(letters))])
			}
		}
		environment := snowballstem.NewEnv(word)
		english.Stem(environment)
		if actual, expected := string(stemEnglishWord([]byte(word))), environment.Current(); actual != expected {
			t.Fatalf("stem of %q is %q, expected %q", word, actual, expected)
		}
	}
}

package analysis

import (
	"strings"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/arabic"
	"github.com/blevesearch/snowballstem/danish"
	"github.com/blevesearch/snowballstem/dutch"
	"github.com/blevesearch/snowballstem/english"
	"github.com/blevesearch/snowballstem/finnish"
	"github.com/blevesearch/snowballstem/french"
	"github.com/blevesearch/snowballstem/german"
	"github.com/blevesearch/snowballstem/hungarian"
	"github.com/blevesearch/snowballstem/irish"
	"github.com/blevesearch/snowballstem/italian"
	"github.com/blevesearch/snowballstem/norwegian"
	"github.com/blevesearch/snowballstem/porter"
	"github.com/blevesearch/snowballstem/portuguese"
	"github.com/blevesearch/snowballstem/romanian"
	"github.com/blevesearch/snowballstem/russian"
	"github.com/blevesearch/snowballstem/spanish"
	"github.com/blevesearch/snowballstem/swedish"
	"github.com/blevesearch/snowballstem/tamil"
	"github.com/blevesearch/snowballstem/turkish"
)

type stemmer func(*snowballstem.Env) bool

var stemmers = map[string]stemmer{
	"arabic":     arabic.Stem,
	"danish":     danish.Stem,
	"dutch":      dutch.Stem,
	"english":    stemEnglish,
	"finnish":    finnish.Stem,
	"french":     french.Stem,
	"german":     german.Stem,
	"hungarian":  hungarian.Stem,
	"irish":      irish.Stem,
	"italian":    italian.Stem,
	"norwegian":  norwegian.Stem,
	"porter":     porter.Stem,
	"portuguese": portuguese.Stem,
	"romanian":   romanian.Stem,
	"russian":    russian.Stem,
	"spanish":    spanish.Stem,
	"swedish":    swedish.Stem,
	"tamil":      tamil.Stem,
	"turkish":    turkish.Stem,
}

// stemEnglish is english.Stem, which takes several times as long as stemEnglishWord.
func stemEnglish(environment *snowballstem.Env) bool {
	word := environment.Current()
	if strings.ContainsFunc(word, func(letter rune) bool { return letter < 'a' || letter > 'z' }) {
		return english.Stem(environment)
	}
	environment.SetCurrent(string(stemEnglishWord([]byte(word))))
	return true
}

// isStemmable reports whether a term with the given combined classes may be a word of a Snowball language.
func isStemmable(classes runeClass) bool { return classes&classLetter != 0 && classes&classCJK == 0 }

// keepUnstemmed adds a copy of each term that a stemmer may change, as a variant that stemmers skip.
func keepUnstemmed(p *pipeline) {
	for _, t := range p.takeTokens() {
		if p.tokens = append(p.tokens, t); isStemmable(t.combinedClasses) && t.kind != kindUnstemmed {
			t.kind = kindUnstemmed
			p.tokens = append(p.tokens, t)
		}
	}
}

// stemTokens replaces each term by its stem. It cuts the term first, because the stemmers take quadratic time.
// A term that the stemmer would erase, such as "'s", is kept.
func stemTokens(p *pipeline, stem stemmer) {
	environment := &p.stemmerEnvironment
	for i, t := range p.tokens {
		term, classes := cutClassifiedTerm(p.getTerm(t), t.combinedClasses)
		if !isStemmable(classes) || t.kind == kindUnstemmed {
			continue
		}
		environment.SetCurrent(string(term))
		stem(environment)
		result := environment.Current()
		if result == string(term) || result == "" || !utf8.ValidString(result) {
			continue
		}
		sharedBytes := 0
		for sharedBytes < min(len(term), len(result)) && term[sharedBytes] == result[sharedBytes] {
			sharedBytes++
		}
		for sharedBytes < len(term) && !utf8.RuneStart(term[sharedBytes]) {
			sharedBytes--
		}
		termStart := len(p.termBytes)
		p.copyTermPrefix(t, sharedBytes)
		p.termBytes = append(p.termBytes, result[sharedBytes:]...)
		p.attributeBytes(t, sharedBytes)
		p.replaceTerm(&p.tokens[i], termStart)
	}
}

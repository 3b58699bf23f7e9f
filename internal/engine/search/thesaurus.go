package search

import (
	"slices"
	"strings"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// maxSynonymCount bounds the entries that one thesaurus adds to a query. Later matches are not expanded.
	maxSynonymCount = 128
	// maxNumberWords bounds the words of a query that are read as one number.
	maxNumberWords = 8
)

// thesaurus is sets of synonyms, analyzed under one scheme. It is immutable.
type thesaurus struct {
	sets [][]string
	// sequences is parallel to sets. Entries without a term, and repeated ones, have none.
	sequences   [][]analysis.Sequence
	byFirstTerm map[string][]thesaurusEntry
}

type thesaurusEntry struct{ set, sequence int }

func newThesaurus(scheme *analysis.Scheme, sets [][]string) *thesaurus {
	t := &thesaurus{sets, make([][]analysis.Sequence, len(sets)), map[string][]thesaurusEntry{}}
	for i, set := range sets {
		for _, entry := range set {
			analyzed := scheme.AnalyzeQuery(entry, false).Alternatives
			if len(analyzed) == 0 || slices.ContainsFunc(t.sequences[i], func(s analysis.Sequence) bool { return slices.Equal(s.Terms, analyzed[0].Terms) }) {
				continue
			}
			first := analyzed[0].Terms[0].Text
			t.byFirstTerm[first] = append(t.byFirstTerm[first], thesaurusEntry{i, len(t.sequences[i])})
			t.sequences[i] = append(t.sequences[i], analyzed[0])
		}
	}
	return t
}

// compoundThesauri is like synonym.Value.Analyzed, for the compounds of schemes.
var compoundThesauri sync.Map

// loadThesaurus returns the thesaurus of q's analyzer in cache.
func (q *Query) loadThesaurus(cache *sync.Map, listSets func() [][]string) *thesaurus {
	key := q.getAnalyzerPool()
	cached, exists := cache.Load(key)
	if scheme := q.scheme; !exists {
		cached, _ = cache.LoadOrStore(key, sync.OnceValue(func() *thesaurus { return newThesaurus(scheme, listSets()) }))
	}
	return cached.(func() *thesaurus)()
}

// synonymMatcher adds the synonyms of one thesaurus to the leaves of one query.
type synonymMatcher struct {
	*thesaurus // nil if there is none
	addedCount int
	usedSets   []int
}

// newSynonymMatchers returns the matchers of the organization's synonyms and of the scheme's compounds.
func (q *Query) newSynonymMatchers() (synonyms, compounds synonymMatcher) {
	if value := q.expander.environment.Synonyms; len(q.expander.fixed.GetSynonyms()) > 0 {
		var sets [][]string
		for _, set := range q.expander.fixed.Synonyms {
			sets = append(sets, set.Entries)
		}
		synonyms.thesaurus = newThesaurus(q.scheme, sets)
	} else if q.expander.fixed == nil && value != nil {
		synonyms.thesaurus = q.loadThesaurus(&value.Analyzed, func() [][]string {
			sets, _ := synonym.DecodeSets(value.Encoded) // Only valid sets are written.
			return sets
		})
	}
	if q.scheme.ListCompounds() != nil {
		compounds.thesaurus = q.loadThesaurus(&compoundThesauri, q.scheme.ListCompounds)
	}
	return synonyms, compounds
}

// recordSets keeps the order of the thesaurus, so the recorded sets alone expand the query in the same way.
func (m *synonymMatcher) recordSets(x *expander) {
	slices.Sort(m.usedSets)
	for _, set := range slices.Compact(m.usedSets) {
		x.getRecorded().Synonyms = append(x.getRecorded().Synonyms, &pb.SynonymSet{Entries: m.sets[set]})
	}
}

// isBareWord reports whether e is a complete word without quotes.
func (e *expression) isBareWord() bool {
	return len(e.text.Alternatives) > 0 && !e.isQuoted && e.text.Alternatives[0].Prefix == ""
}

// countMatchingWords returns the number of leading words that together have exactly terms, or 0.
func countMatchingWords(words []*expression, terms []analysis.QueryTerm) int {
	for i, word := range words {
		typed := word.text.Alternatives[0].Terms
		if len(typed) > len(terms) || !slices.EqualFunc(typed, terms[:len(typed)], func(a, b analysis.QueryTerm) bool { return a.Text == b.Text }) {
			break
		} else if terms = terms[len(typed):]; len(terms) == 0 {
			return i + 1
		}
	}
	return 0
}

// addSynonyms gives each word of an entry that starts words the other entries of its set as variants. That needs no
// nested clause, since (a AND b) OR c equals (a OR c) AND (b OR c).
func (m *synonymMatcher) addSynonyms(words []*expression) {
	if m.thesaurus == nil {
		return
	}
	for _, entry := range m.byFirstTerm[words[0].text.Alternatives[0].Terms[0].Text] {
		sequences := m.sequences[entry.set]
		wordCount := countMatchingWords(words, sequences[entry.sequence].Terms)
		if wordCount == 0 || len(sequences) == 1 || m.addedCount+len(sequences)-1 > maxSynonymCount {
			continue
		}
		m.addedCount, m.usedSets = m.addedCount+len(sequences)-1, append(m.usedSets, entry.set)
		for i, other := range sequences {
			for j := 0; j < wordCount && i != entry.sequence; j++ {
				weight := min(float64(len(sequences[entry.sequence].Terms))/float64(len(other.Terms)), 1)
				words[j].variants = append(words[j].variants, variant{other, weight})
			}
		}
	}
}

// addNumberVariants lets the words that together are a number, as in (202) 555-0143, also match its other spellings.
func addNumberVariants(scheme *analysis.Scheme, words []*expression) {
	for first, end := 0, 0; first < len(words); first = max(end, first+1) {
		var texts []string
		for end = first; end < len(words) && scheme.MayContinueNumber(words[end].item.text); end++ {
			texts = append(texts, words[end].item.text)
		}
		if len(texts) < 2 || len(texts) > maxNumberWords {
			continue
		}
		for _, spelling := range scheme.AnalyzeQuery(strings.Join(texts, " "), false).Alternatives[1:] {
			for _, word := range words[first:end] {
				word.variants = append(word.variants, variant{spelling, 1})
			}
		}
	}
}

// expandWords adds the variants of p.words, the bare words since the last other item or keyword, and starts a new run.
func (p *expressionParser) expandWords() {
	for i := range p.words {
		p.synonyms.addSynonyms(p.words[i:])
		p.compounds.addSynonyms(p.words[i:])
	}
	if len(p.words) > 1 {
		addNumberVariants(p.scheme, p.words)
	}
	p.words = p.words[:0]
}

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
	sequences [][]analysis.Sequence
	// children and entries form a trie of the sequences' terms. A node is an index in entries, and the root is 0.
	children map[trieEdge]int
	entries  [][]thesaurusEntry
}

type trieEdge struct {
	parent int
	term   string
}

type thesaurusEntry struct{ set, sequence int }

func newThesaurus(scheme *analysis.Scheme, sets [][]string) *thesaurus {
	t := &thesaurus{sets, make([][]analysis.Sequence, len(sets)), map[trieEdge]int{}, make([][]thesaurusEntry, 1)}
	for i, set := range sets {
		for _, entry := range set {
			analyzed := scheme.AnalyzeQuery(entry, false).Alternatives
			if len(analyzed) == 0 || slices.ContainsFunc(t.sequences[i], func(s analysis.Sequence) bool { return slices.Equal(s.Terms, analyzed[0].Terms) }) {
				continue
			}
			t.sequences[i] = append(t.sequences[i], analyzed[0])
		}
		for j := 0; j < len(t.sequences[i]) && len(t.sequences[i]) > 1; j++ {
			t.insertEntry(thesaurusEntry{i, j})
		}
	}
	return t
}

func (t *thesaurus) insertEntry(entry thesaurusEntry) {
	node := 0
	for _, term := range t.sequences[entry.set][entry.sequence].Terms {
		edge := trieEdge{node, term.Text}
		if t.children[edge] == 0 {
			t.children[edge], t.entries = len(t.entries), append(t.entries, nil)
		}
		node = t.children[edge]
	}
	t.entries[node] = append(t.entries[node], entry)
}

// findNode returns the node that terms lead to from node, or 0.
func (t *thesaurus) findNode(node int, terms []analysis.QueryTerm) int {
	for _, term := range terms {
		if node = t.children[trieEdge{node, term.Text}]; node == 0 {
			break
		}
	}
	return node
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

// addSynonyms expands the entries that start words, from the shortest. A single word also matches in its other spellings.
func (m *synonymMatcher) addSynonyms(words []*expression) {
	if m.thesaurus == nil {
		return
	}
	firstUsed := len(m.usedSets)
	for i, node := 0, 0; i < len(words); i++ {
		if node = m.findNode(node, words[i].text.Alternatives[0].Terms); node == 0 {
			break
		}
		m.addVariants(words[:i+1], m.entries[node], nil)
	}
	for _, spelling := range words[0].text.Alternatives[1:] {
		if len(spelling.Parts) == 0 {
			m.addVariants(words[:1], m.entries[m.findNode(0, spelling.Terms)], m.usedSets[firstUsed:])
		}
	}
}

// addVariants gives each of words, which together match entries, the other entries of those sets as variants. That needs no
// nested clause, since (a AND b) OR c equals (a OR c) AND (b OR c).
func (m *synonymMatcher) addVariants(words []*expression, entries []thesaurusEntry, skippedSets []int) {
	for _, entry := range entries {
		if m.addedCount > maxSynonymCount {
			return
		} else if slices.Contains(skippedSets, entry.set) {
			continue
		}
		// The set that exceeds the limit counts as used, so that the recorded sets exceed it at the same word.
		sequences := m.sequences[entry.set]
		m.addedCount, m.usedSets = m.addedCount+len(sequences)-1, append(m.usedSets, entry.set)
		for i := 0; i < len(sequences) && m.addedCount <= maxSynonymCount; i++ {
			for j := 0; j < len(words) && i != entry.sequence; j++ {
				weight := min(float64(len(sequences[entry.sequence].Terms))/float64(len(sequences[i].Terms)), 1)
				words[j].variants = append(words[j].variants, variant{sequences[i], weight})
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

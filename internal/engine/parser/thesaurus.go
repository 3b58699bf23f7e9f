package parser

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// thesaurus is sets of synonyms, analyzed under one scheme. It is immutable.
type thesaurus struct {
	sets [][]string
	// spellings is parallel to sets. It has the spellings of each entry, starting with the written one. It omits the entries without
	// a term, and repeated ones.
	spellings [][][]analysis.Sequence
	// children and entries form a trie of the spellings' terms. A node is an index in entries, and the root is 0.
	children map[trieEdge]int
	entries  [][]thesaurusEntry
}

type trieEdge struct {
	parent int
	term   string
}

// thesaurusEntry has indexes in thesaurus.spellings.
type thesaurusEntry struct{ set, entry int }

func areSpellingsEqual(left, right analysis.Sequence) bool {
	return slices.Equal(left.Terms, right.Terms) && slices.Equal(left.Parts, right.Parts)
}

// newThesaurus takes the thesaurus of the scheme's compounds, or nil.
func (q *Query) newThesaurus(sets [][]string, compounds *thesaurus) *thesaurus {
	t := &thesaurus{sets, make([][][]analysis.Sequence, len(sets)), map[trieEdge]int{}, make([][]thesaurusEntry, 1)}
	for i, set := range sets {
		var entries [][]analysis.Sequence
		for _, text := range set {
			spellings := q.listSpellings(text, compounds)
			isRepeated := func(other []analysis.Sequence) bool { return slices.EqualFunc(other, spellings, areSpellingsEqual) }
			if len(spellings) > 0 && !slices.ContainsFunc(entries, isRepeated) {
				entries = append(entries, spellings)
			}
		}
		if len(entries) > 1 {
			t.insertSet(i, entries)
		}
	}
	return t
}

// listSpellings returns the alternatives of an entry, and its compound written the other way.
func (q *Query) listSpellings(text string, compounds *thesaurus) []analysis.Sequence {
	spellings := q.Scheme.AnalyzeQuery(text, false).Alternatives
	if len(spellings) == 0 || compounds == nil {
		return spellings
	}
	for _, found := range compounds.entries[compounds.findNode(0, spellings[0].Terms)] {
		for _, compound := range compounds.spellings[found.set] {
			if !slices.ContainsFunc(spellings, func(s analysis.Sequence) bool { return areSpellingsEqual(s, compound[0]) }) {
				spellings = append(spellings, compound[0])
			}
		}
	}
	return spellings
}

// insertSet lets a spelling lead to the entries that are written so, or else to the first one that has it.
func (t *thesaurus) insertSet(set int, entries [][]analysis.Sequence) {
	t.spellings[set] = entries
	for entry, spellings := range entries {
		node := t.insertNode(spellings[0].Terms)
		t.entries[node] = append(t.entries[node], thesaurusEntry{set, entry})
	}
	for entry, spellings := range entries {
		for _, spelling := range spellings[1:] {
			if len(spelling.Parts) > 0 {
				continue
			}
			if node := t.insertNode(spelling.Terms); len(t.entries[node]) == 0 || t.entries[node][len(t.entries[node])-1].set != set {
				t.entries[node] = append(t.entries[node], thesaurusEntry{set, entry})
			}
		}
	}
}

func (t *thesaurus) insertNode(terms []analysis.QueryTerm) (node int) {
	for _, term := range terms {
		edge := trieEdge{node, term.Text}
		if t.children[edge] == 0 {
			t.children[edge], t.entries = len(t.entries), append(t.entries, nil)
		}
		node = t.children[edge]
	}
	return node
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

// compoundThesauri maps an analyzer pool to a function that returns the compounds of that analyzer.
var compoundThesauri sync.Map

func (q *Query) loadCompounds() *thesaurus {
	key := q.HashAnalyzer()
	cached, exists := compoundThesauri.Load(key)
	if !exists {
		cached, _ = compoundThesauri.LoadOrStore(key, sync.OnceValue(func() *thesaurus { return q.newThesaurus(q.Scheme.ListCompounds(), nil) }))
	}
	return cached.(func() *thesaurus)()
}

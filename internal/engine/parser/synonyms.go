package parser

import (
	"cmp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	// maxSynonymCount bounds the entries that one thesaurus adds to the typed words of a query, and again to the corrected ones.
	// Later matches are not expanded.
	maxSynonymCount = 128
	// maxNumberWords bounds the words of a query that are read as one number.
	maxNumberWords = 8
)

// synonymMatcher adds the synonyms of one thesaurus to the leaves of one query.
type synonymMatcher struct {
	*thesaurus // nil if there is none
	// Corrected words have their own count of added entries, so that they displace no synonym of a typed word.
	typedCount, correctedCount int
	usedSets                   []int
}

// expandWords adds the variants of words, which is expressionParser.words, and records the organization's sets among them.
func (q *Query) expandWords(words []*expression) {
	x, synonyms, compounds := &q.expander, synonymMatcher{}, synonymMatcher{}
	if q.Scheme.ListCompounds() != nil {
		compounds.thesaurus = q.loadCompounds()
	}
	value := x.environment.Synonyms
	recordsSets := value != nil && (x.fixed == nil || x.renewsSynonyms)
	if recordsSets {
		synonyms.thesaurus = x.environment.Thesauri.loadThesaurus(q, value, compounds.thesaurus)
	} else if len(x.fixed.GetSynonyms()) > 0 {
		var sets [][]string
		for _, set := range x.fixed.Synonyms {
			sets = append(sets, set.Entries)
		}
		synonyms.thesaurus = q.newThesaurus(sets, compounds.thesaurus)
	}
	for len(words) > 0 {
		end := slices.Index(words, nil)
		if end < 0 {
			end = len(words)
		}
		for i := range end {
			synonyms.addSynonyms(words[i:end])
			compounds.addSynonyms(words[i:end])
		}
		addNumberVariants(q.Scheme, words[:end])
		words = words[min(end+1, len(words)):]
	}
	if recordsSets {
		cmp.Or(x.fixed, x.getRecorded()).Synonyms = synonyms.listUsedSets()
	}
}

// listUsedSets keeps the order of the thesaurus, so the recorded sets alone expand the query in the same way.
func (m *synonymMatcher) listUsedSets() (sets []*pb.SynonymSet) {
	slices.Sort(m.usedSets)
	for _, set := range slices.Compact(m.usedSets) {
		sets = append(sets, &pb.SynonymSet{Entries: m.sets[set]})
	}
	return sets
}

// isBareWord reports whether e is a complete word without quotes.
func (e *expression) isBareWord() bool {
	return len(e.text.Alternatives) > 0 && !e.isQuoted && e.text.Alternatives[0].Prefix == ""
}

// addSynonyms expands the entries that start words, from the shortest: those that match the words as they are typed, and then those
// of other sets that match them in any spellings.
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
	for i, parents := 0, []int{0}; i < len(words) && len(parents) > 0; i++ {
		var nodes []int
		for _, parent := range parents {
			for _, spelling := range words[i].text.Alternatives {
				if node := m.findNode(parent, spelling.Terms); node != 0 && len(spelling.Parts) == 0 && !slices.Contains(nodes, node) {
					nodes = append(nodes, node)
					m.addVariants(words[:i+1], m.entries[node], m.usedSets[firstUsed:])
				}
			}
		}
		parents = nodes
	}
}

// addVariants gives each of words, which together match entries, the other entries of those sets as variants. That needs no
// nested clause, since (a AND b) OR c equals (a OR c) AND (b OR c).
func (m *synonymMatcher) addVariants(words []*expression, entries []thesaurusEntry, skippedSets []int) {
	addedCount := &m.typedCount
	if slices.ContainsFunc(words, func(word *expression) bool { return word.item.correction != nil }) {
		addedCount = &m.correctedCount
	}
	for _, matched := range entries {
		if *addedCount > maxSynonymCount {
			return
		} else if slices.Contains(skippedSets, matched.set) {
			continue
		}
		// The set that exceeds the limit counts as used, so that the recorded sets exceed it at the same word.
		set := m.spellings[matched.set]
		*addedCount, m.usedSets = *addedCount+len(set)-1, append(m.usedSets, matched.set)
		for entry, spellings := range set {
			for i := 0; i < len(spellings) && entry != matched.entry && *addedCount <= maxSynonymCount; i++ {
				// One document can have all spellings, as Wi-Fi has wifi, so they share the limit.
				weight := min(float64(len(set[matched.entry][0].Terms))/float64(len(spellings[i].Terms)), 1)
				addVariant(words, newVariant(spellings[i], weight, words, 1/float64(len(spellings))))
			}
		}
	}
}

func addVariant(words []*expression, added variant) {
	for _, word := range words {
		word.variants = append(word.variants, added)
	}
}

// addNumberVariants lets the words that together are a number, as in (202) 555-0143, also match its other spellings.
func addNumberVariants(scheme *analysis.Scheme, words []*expression) {
	for first, end := 0, 0; first < len(words)-1; first = max(end, first+1) {
		var texts []string
		for end = first; end < len(words) && scheme.MayContinueNumber(words[end].item.text); end++ {
			texts = append(texts, words[end].item.text)
		}
		if len(texts) < 2 || len(texts) > maxNumberWords {
			continue
		}
		for _, spelling := range scheme.AnalyzeQuery(strings.Join(texts, " "), false).Alternatives[1:] {
			addVariant(words[first:end], newVariant(spelling, 1, words[first:end], 1))
		}
	}
}

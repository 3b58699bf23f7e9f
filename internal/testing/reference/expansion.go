package reference

import (
	"slices"
	"strings"
	"unicode"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// word is a word, a prefix or a phrase of a query.
type word struct {
	analysis.QueryText
	text                                        string
	index                                       int
	isQuoted, isPrefix, isTitleOnly, isExcluded bool
	weight                                      float64
	// variants are its synonyms and corrections.
	variants []sequence
}

func (w *word) listSequences() (sequences []sequence) {
	for _, alternative := range w.Alternatives {
		sequences = append(sequences, sequence{alternative, w.isTitleOnly, w.weight, ""})
	}
	for _, variant := range w.variants {
		if variant.isTitleOnly = w.isTitleOnly; len(w.Alternatives[0].Terms) == 1 && !w.isPrefix {
			variant.typedTerm = w.Alternatives[0].Terms[0].Text
		}
		sequences = append(sequences, variant)
	}
	return sequences
}

func (b *treeBuilder) endRunIf(isEnd bool) {
	if isEnd {
		b.runs = append(b.runs, nil)
	}
}

func (b *treeBuilder) addWord(w *word) *word {
	w.index, w.weight, b.wordCount = b.wordCount, 1-w.RespelledShare, b.wordCount+1
	if b.endRunIf(w.isQuoted || w.isPrefix); !w.isQuoted && !w.isPrefix {
		b.runs[len(b.runs)-1] = append(b.runs[len(b.runs)-1], w)
	}
	return w
}

func joinTerms(s analysis.Sequence) (joined string) {
	for _, term := range s.Terms {
		joined += term.Text + " "
	}
	return joined
}

// analyzeSets returns the distinct sequences of each set.
func analyzeSets(scheme *analysis.Scheme, sets [][]string) (analyzed [][]analysis.Sequence) {
	for _, set := range sets {
		var sequences []analysis.Sequence
		for _, entry := range set {
			if found := scheme.AnalyzeQuery(entry, false).Alternatives; found != nil &&
				!slices.ContainsFunc(sequences, func(s analysis.Sequence) bool { return slices.Equal(s.Terms, found[0].Terms) }) {
				sequences = append(sequences, found[0])
			}
		}
		analyzed = append(analyzed, sequences)
	}
	return analyzed
}

// expandWords adds the synonyms and the joined numbers of every span of each run.
func expandWords(scheme *analysis.Scheme, request Request, runs [][]*word) {
	// Analyzing all compounds for each query would take most of a test's time.
	compounds := slices.DeleteFunc(slices.Clone(scheme.ListCompounds()), func(set []string) bool {
		return !slices.ContainsFunc(slices.Concat(runs...), func(w *word) bool { return w.Alternatives[0].Terms[0].Text[0] == set[0][0] })
	})
	sets := analyzeSets(scheme, slices.Concat(request.Synonyms, compounds))
	for _, run := range runs {
		for first := range run {
			addSynonyms(sets, run[first:])
		}
		addNumbers(scheme, run)
	}
}

// addSynonyms expands the spans that start words. A set that has none may have another spelling of the first word.
func addSynonyms(sets [][]analysis.Sequence, words []*word) {
	var spans []string
	joined := ""
	for _, w := range words {
		joined += joinTerms(w.Alternatives[0])
		spans = append(spans, joined)
	}
	for _, set := range sets {
		spans := spans
		for _, spelling := range words[0].Alternatives[1:] {
			if spelling.Parts == nil && !slices.ContainsFunc(set, func(s analysis.Sequence) bool { return slices.Contains(spans, joinTerms(s)) }) {
				spans = []string{joinTerms(spelling)}
			}
		}
		for i, typed := range set {
			for _, w := range words[:slices.Index(spans, joinTerms(typed))+1] {
				for _, other := range slices.Concat(set[:i], set[i+1:]) {
					w.variants = append(w.variants, sequence{Sequence: other, weight: min(1, float64(len(typed.Terms))/float64(len(other.Terms)))})
				}
			}
		}
	}
}

func addNumbers(scheme *analysis.Scheme, run []*word) {
	for len(run) > 0 {
		var texts []string
		for len(texts) < len(run) && scheme.MayContinueNumber(run[len(texts)].text) {
			texts = append(texts, run[len(texts)].text)
		}
		for i := 0; i < len(texts) && 2 <= len(texts) && len(texts) <= 8; i++ {
			for _, spelling := range scheme.AnalyzeQuery(strings.Join(texts, " "), false).Alternatives[1:] {
				run[i].variants = append(run[i].variants, sequence{Sequence: spelling, weight: 1})
			}
		}
		run = run[max(len(texts), 1):]
	}
}

// correctWords applies corrections, and renews the sequences of n's words.
func (n *node) correctWords(corrections []*pb.Correction, isRequired bool) {
	for i := range n.children {
		n.children[i].correctWords(corrections, isRequired)
	}
	w := n.word
	if w == nil {
		return
	}
	text := strings.TrimFunc(w.text, func(r rune) bool { return unicode.IsPunct(r) && !strings.ContainsRune(`-_@#/\%&`, r) })
	for _, correction := range corrections {
		if correction.Word == text && correction.IsPrefix == w.isPrefix && !w.isQuoted && !w.isExcluded {
			w.applyCorrection(correction, isRequired)
		}
	}
	n.sequences = w.listSequences()
}

func (w *word) applyCorrection(correction *pb.Correction, isRequired bool) {
	weight := 1.0
	if correction.DocumentCount > 0 {
		if weight = 1.0 / 8; isRequired {
			w.weight, weight = 32*w.weight, 1.0/32
		}
	} else {
		w.weight = 1
	}
	for rank, candidate := range correction.Candidates {
		corrected := analysis.Sequence{Terms: make([]analysis.QueryTerm, max(len(candidate.Terms), 1))}
		for i, term := range candidate.Terms {
			corrected.Terms[i] = analysis.QueryTerm{Text: term, Offset: uint32(i)}
		}
		if w.isPrefix {
			corrected.Prefix = candidate.Text
		}
		if rank > 0 || correction.DocumentCount > 0 {
			w.variants = append(w.variants, sequence{Sequence: corrected, weight: weight / float64(min(rank+1, 2))})
		} else if w.QueryText = (analysis.QueryText{Alternatives: []analysis.Sequence{corrected}}); candidate.Text != corrected.Terms[0].Text {
			w.Unstemmed = candidate.Text
		}
	}
}

package analysis

import (
	"slices"
	"strings"
	"sync"
	"unicode"
)

// maxPooledTextBytes is the longest text whose pipeline is kept for the next query.
const maxPooledTextBytes = 1024

var queryPipelines = sync.Pool{New: func() any { return new(pipeline) }}

// QueryTerm is a term of a Sequence. Offset is its position minus that of the first term: offsets never decrease, and
// may repeat or skip.
type QueryTerm struct {
	Text   string
	Offset uint32
}

// Sequence matches a field that has each of Terms, which is not empty, at its offset from one position.
type Sequence struct {
	Terms []QueryTerm
	// Prefix, unless empty, makes the last of Terms also match every term that starts with Prefix. The Text of that
	// term is empty if a filter removes the complete word.
	Prefix string
}

// QueryText is the analysis of one word or one phrase of a query.
type QueryText struct {
	// Alternatives is empty if the text has no term. The text matches where any alternative does. The first is the text
	// as it was typed, and the others are other spellings of it, such as get_user for getUser.
	Alternatives []Sequence
	// IsOptional marks a stop word, which a conjunction of bare words omits unless it has nothing else to find.
	IsOptional bool
}

// AnalyzeQuery analyzes one word or one phrase of a query, never as HTML. isPrefix means that a '*' followed text.
// It is safe for concurrent use.
func (s *Scheme) AnalyzeQuery(text string, isPrefix bool) QueryText {
	a := queryAnalysis{scheme: s, pipeline: queryPipelines.Get().(*pipeline), isPrefix: isPrefix}
	if len(text) <= maxPooledTextBytes {
		defer queryPipelines.Put(a.pipeline)
	}
	a.addAlternative(a.analyzeSequence(text, isPrefix))
	if s.Analyzer.Tokenizer == tokenizerWords && strings.ContainsFunc(text, isFormat) {
		a.addAlternative(a.analyzeSequence(strings.Join(strings.FieldsFunc(text, isFormat), ""), isPrefix))
	}
	if slices.Contains(s.Analyzer.Filters, filterIdentifierParts) {
		a.addIdentifierSpellings(text)
	}
	if slices.Contains(s.Analyzer.Filters, filterOptionalStopEnglish) && !isPrefix {
		a.applyOptionalStopWords(text)
	}
	return a.result
}

func isFormat(r rune) bool { return getRuneClass(r)&classFormat != 0 }

// queryAnalysis is the state of one call of AnalyzeQuery.
type queryAnalysis struct {
	scheme   *Scheme
	pipeline *pipeline
	isPrefix bool
	result   QueryText
}

func (a *queryAnalysis) addAlternative(sequence Sequence) {
	isEqual := func(other Sequence) bool {
		return other.Prefix == sequence.Prefix && slices.Equal(other.Terms, sequence.Terms)
	}
	if len(sequence.Terms) > 0 && !slices.ContainsFunc(a.result.Alternatives, isEqual) {
		a.result.Alternatives = append(a.result.Alternatives, sequence)
	}
}

// runPipeline analyzes text. If isPartial, it skips the filters that apply to complete words only.
func (a *queryAnalysis) runPipeline(text string, isPartial bool) {
	a.pipeline.tokenizeText(tokenizers[a.scheme.Analyzer.Tokenizer], []byte(text))
	for _, name := range a.scheme.Analyzer.Filters {
		if f := filters[name]; !isPartial || !f.isStemmer && name != filterStopEnglish {
			f.apply(a.pipeline)
		}
	}
}

// collectTerms returns the most specific term at each position of the pipeline, with that position as its Offset.
func (a *queryAnalysis) collectTerms() (terms []QueryTerm) {
	followsBigram := false
	for position, group := range a.pipeline.iteratePositions {
		t := group[0]
		if index := slices.IndexFunc(group, func(v pendingToken) bool { return v.kind == kindBigram || v.kind == kindName }); index > 0 &&
			t.termStart < t.termEnd {
			t = group[index]
		}
		if term := cutTerm(a.pipeline.getTerm(t)); len(term) > 0 && (t.kind == kindBigram || !followsBigram) {
			terms = append(terms, QueryTerm{string(term), uint32(position)})
		}
		followsBigram = t.kind == kindBigram
	}
	return terms
}

func (a *queryAnalysis) analyzeSequence(text string, isPrefix bool) Sequence {
	a.runPipeline(text, false)
	sequence := Sequence{Terms: a.collectTerms()}
	if isPrefix {
		a.runPipeline(text, true)
		partialTerms := a.collectTerms()
		if len(partialTerms) == 0 {
			return Sequence{}
		}
		last := partialTerms[len(partialTerms)-1]
		sequence.Prefix = last.Text
		if len(sequence.Terms) == 0 || sequence.Terms[len(sequence.Terms)-1].Offset < last.Offset {
			sequence.Terms = append(sequence.Terms, QueryTerm{Offset: last.Offset})
		}
	}
	for i := range slices.Backward(sequence.Terms) {
		sequence.Terms[i].Offset -= sequence.Terms[0].Offset
	}
	return sequence
}

// addIdentifierSpellings adds the parts of text as separate words, and as adjacent parts of one identifier.
func (a *queryAnalysis) addIdentifierSpellings(text string) {
	a.runPipeline(text, true)
	var parts []pendingToken
	hasIdentifier := false
	for _, t := range a.pipeline.tokens {
		switch {
		case t.kind == kindBigram || t.kind == kindName || len(parts) > maxPartCount:
			return
		case t.kind == kindPart && parts[len(parts)-1].kind == kindToken:
			parts[len(parts)-1], hasIdentifier = t, true
		case t.kind == kindPart || t.kind == kindToken:
			parts = append(parts, t)
		}
	}
	if len(parts) < 2 {
		return
	}
	var words, pairs []string
	for i, part := range parts {
		words = append(words, text[part.start:part.end])
		// No identifier has a boundary between two digits.
		if i > 0 && part.combinedClasses&parts[i-1].combinedClasses&classDigit == 0 {
			pairs = append(pairs, words[i-1]+words[i])
		}
	}
	if hasIdentifier {
		a.addAlternative(a.analyzeSequence(strings.Join(words, " "), a.isPrefix))
	}
	// A token of two parts is its own pair, so the first alternative covers it.
	if len(pairs) == len(words)-1 && (len(words) > 2 || !hasIdentifier) {
		if a.isPrefix {
			words = words[:len(words)-1] // The last pair is the prefix.
		}
		identifier := a.analyzeSequence(strings.Join(append(words, pairs...), " "), a.isPrefix)
		for i := range identifier.Terms {
			identifier.Terms[i].Offset = 0
		}
		a.addAlternative(identifier)
	}
}

// applyOptionalStopWords makes a stop word optional unless it is a negation, and so the ending of a possessive.
func (a *queryAnalysis) applyOptionalStopWords(text string) {
	word := strings.ToLower(strings.TrimRight(text, ",.;:!?"))
	a.result.IsOptional = isEnglishStopWord([]byte(word)) && word != "no" && word != "not"
	for _, ending := range []string{"'s", "’s", "'S", "’S"} {
		if owner, found := strings.CutSuffix(text, ending); found && !strings.ContainsFunc(owner, unicode.IsSpace) {
			a.addAlternative(a.analyzeSequence(owner, false))
		}
	}
}

package analysis

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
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
	// Parts, if any, must also occur in order, and end at that position. The last of them with a Text is the first of Terms.
	Parts []QueryPart
}

// QueryText is the analysis of one word or one phrase of a query.
type QueryText struct {
	// Alternatives is empty if the text has no term. The text matches where any alternative does. The first is the text
	// as it was typed, and the others are other spellings of it, such as get_user for getUser.
	Alternatives []Sequence
	// IsOptional marks a stop word, which a conjunction of bare words omits unless it has nothing else to find.
	IsOptional bool
	// Unstemmed is the variant that keep_unstemmed gives a text of one token, unless that equals the token's term.
	Unstemmed string
	// RespelledShare is the fraction of the terms that respell one token. A document that has Müller has both muller and
	// mueller, so the text's weight is reduced by as much.
	RespelledShare float64
}

// AnalyzeQuery analyzes one word or one phrase of a query, never as HTML. isPrefix means that a '*' followed text.
// It is safe for concurrent use.
func (s *Scheme) AnalyzeQuery(text string, isPrefix bool) QueryText {
	a := queryAnalysis{scheme: s, pipeline: queryPipelines.Get().(*pipeline), isPrefix: isPrefix}
	if len(text) <= maxPooledTextBytes {
		defer queryPipelines.Put(a.pipeline)
	}
	text = a.removeEmoji(s.stripControlSequences(text))
	a.addAlternative(a.analyzeSequence(text, isPrefix))
	a.findUnstemmed()
	a.addRespellings(text)
	if s.Analyzer.Tokenizer == tokenizerWords {
		a.addWordSpellings(text)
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
		return other.Prefix == sequence.Prefix && slices.Equal(other.Terms, sequence.Terms) && slices.Equal(other.Parts, sequence.Parts)
	}
	if len(sequence.Terms) > 0 && !slices.ContainsFunc(a.result.Alternatives, isEqual) {
		a.result.Alternatives = append(a.result.Alternatives, sequence)
	}
}

// findUnstemmed sets a.result.Unstemmed from the pipeline.
func (a *queryAnalysis) findUnstemmed() {
	tokens := a.pipeline.tokens
	for i, t := range tokens {
		if term := cutTerm(a.pipeline.getTerm(t)); t.kind == kindToken && i > 0 {
			a.result.Unstemmed = ""
			return
		} else if t.kind == kindUnstemmed && t.textRange == tokens[0].textRange && !bytes.Equal(term, cutTerm(a.pipeline.getTerm(tokens[0]))) {
			a.result.Unstemmed = string(term)
		}
	}
}

// runPipeline analyzes text. If isPartial, it skips the filters that apply to complete words only.
func (a *queryAnalysis) runPipeline(text string, isPartial bool) {
	a.pipeline.tokenizeText(a.scheme.getTokenizer(), []byte(text))
	for i, name := range a.scheme.Analyzer.Filters {
		if f := getFilter(a.scheme.Analyzer.Filters, i); !isPartial || !f.isStemmer && name != filterStopEnglish {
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
	sequence.rebaseOffsets()
	return sequence
}

// rebaseOffsets turns the positions of the terms into offsets from the first.
func (s Sequence) rebaseOffsets() {
	for i := range slices.Backward(s.Terms) {
		s.Terms[i].Offset -= s.Terms[0].Offset
	}
}

// addWordSpellings adds the other ways in which the words tokenizer can see text in a document.
func (a *queryAnalysis) addWordSpellings(text string) {
	if strings.ContainsFunc(text, isFormat) {
		for _, separator := range []string{"", " "} {
			a.addAlternative(a.analyzeSequence(strings.Join(strings.FieldsFunc(text, isFormat), separator), a.isPrefix))
		}
	}
	if !a.isPrefix {
		return
	}
	// A name of one symbol is none if a letter follows, as in I+D. Its word is then complete, and a token of its own.
	endsWithName := func(text string, end int) bool {
		a.pipeline.tokenizeText(tokenizeWords, []byte(text))
		return slices.ContainsFunc(a.pipeline.tokens, func(t pendingToken) bool { return t.kind == kindName && int(t.end) == end })
	}
	if endsWithName(text, len(text)) && !endsWithName(text+"a", len(text)) {
		_, symbolBytes := utf8.DecodeLastRuneInString(text)
		a.addAlternative(a.analyzeSequence(text[:len(text)-symbolBytes], false))
	}
}

// possessivePattern captures the owner in a word with a possessive ending, which any punctuation may follow.
var possessivePattern = regexp.MustCompile(`^(\S+)['’ʼ＇][sS][^\pL\pM\pN]*$`)

// isSentencePunctuation excludes the punctuation that can change the meaning of a word, as in --in and A#.
func isSentencePunctuation(r rune) bool {
	return unicode.In(r, unicode.Terminal_Punctuation, unicode.Ps, unicode.Pe, unicode.Quotation_Mark) || r == '…'
}

// applyOptionalStopWords makes a stop word optional unless it is a negation, and so the ending of a possessive.
func (a *queryAnalysis) applyOptionalStopWords(text string) {
	word := strings.ToLower(strings.TrimRightFunc(strings.TrimLeft(text, "([{'‘"), isSentencePunctuation))
	a.result.IsOptional = isEnglishStopWord([]byte(word)) && word != "no" && word != "not"
	if match := possessivePattern.FindStringSubmatch(text); match != nil {
		a.addAlternative(a.analyzeSequence(match[1], false))
	}
}

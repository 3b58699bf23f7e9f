package analysis

import (
	"math"
	"slices"
	"unicode"
	"unicode/utf8"
)

const (
	filterSplitIdentifiers     = "split_identifiers"
	filterCJKBigrams           = "cjk_bigrams"
	filterFoldUnicode          = "fold_unicode"
	filterKeepUnstemmed        = "keep_unstemmed"
	filterStopEnglish          = "stop_english"
	filterOptionalStopEnglish  = "optional_stop_english"
	filterIdentifierParts      = "identifier_parts"
	filterJoinWords            = "join_words"
	filterNumberVariants       = "number_variants"
	filterTransliterateUmlauts = "transliterate_umlauts"
	filterEnglishCompounds     = "english_compounds"
	filterKeepEmoji            = "keep_emoji"
	filterJoinLines            = "join_lines"
	filterStripANSI            = "strip_ansi"
	filterStripRuby            = "strip_ruby"
)

// A filter transforms p.tokens. Only tokens that touch in the text may affect each other: Analyzer depends on it.
type filter struct {
	apply func(p *pipeline)
	// isStemmer marks filters that map each term to one term, and are slow enough for Analyzer to cache by term.
	isStemmer bool
}

var filters = buildFilterTable()

func buildFilterTable() map[string]filter {
	table := map[string]filter{
		"lowercase":               {apply: lowercaseTokens},
		"fold_accents":            {apply: foldAccents},
		filterSplitIdentifiers:    {apply: splitIdentifiers},
		filterCJKBigrams:          {apply: formBigrams},
		filterStopEnglish:         {apply: removeEnglishStopWords},
		filterFoldUnicode:         {apply: func(p *pipeline) { foldUnicode(p, math.MaxInt) }},
		filterIdentifierParts:     {apply: addIdentifierParts},
		filterKeepUnstemmed:       {apply: keepUnstemmed},
		filterOptionalStopEnglish: {apply: func(*pipeline) {}}, // AnalyzeQuery implements it.
	}
	// These act outside the chain of filters.
	for _, name := range []string{
		filterJoinWords, filterNumberVariants, filterTransliterateUmlauts, filterEnglishCompounds, filterKeepEmoji, filterJoinLines, filterStripANSI, filterStripRuby,
	} {
		table[name] = filter{apply: func(*pipeline) {}}
	}
	for language, stem := range stemmers {
		table["stem_"+language] = filter{apply: func(p *pipeline) { stemTokens(p, stem) }, isStemmer: true}
	}
	return table
}

// isRepeatedBigramFilter reports whether names[index] is a further cjk_bigrams. It has no effect, since it would
// otherwise pair the pairs, and double the tokens of a character that a filter has expanded.
func isRepeatedBigramFilter(names []string, index int) bool {
	return names[index] == filterCJKBigrams && slices.Contains(names[:index], filterCJKBigrams)
}

func getFilter(names []string, index int) filter {
	if isRepeatedBigramFilter(names, index) {
		return filter{apply: func(*pipeline) {}}
	}
	if names[index] == filterFoldUnicode && !slices.ContainsFunc(names[index+1:], readsWholeTerm) {
		return filter{apply: func(p *pipeline) { foldUnicode(p, maxFoldedBytes) }}
	}
	return filters[names[index]]
}

// readsWholeTerm reports whether the result of a filter can depend on more than the classes and the first MaxTermBytes of a term.
func readsWholeTerm(name string) bool {
	return slices.Contains([]string{"lowercase", "fold_accents", filterSplitIdentifiers, filterCJKBigrams, filterFoldUnicode, filterIdentifierParts}, name)
}

func getFilters(names []string) []filter {
	chain := make([]filter, len(names))
	for i := range names {
		chain[i] = getFilter(names, i)
	}
	return chain
}

func lowercaseTokens(p *pipeline) {
	for i, t := range p.tokens {
		if t.combinedClasses&classLowercaseChanges == 0 {
			continue
		}
		if t.combinedClasses&classNonASCII == 0 {
			p.lowercaseASCII(&p.tokens[i])
			continue
		}
		termStart := len(p.termBytes)
		for index, r := range string(p.getTerm(t)) {
			p.termBytes = utf8.AppendRune(p.termBytes, lowercaseRune(r))
			p.attributeBytes(t, index)
		}
		p.replaceTerm(&p.tokens[i], termStart)
	}
}

// lowercaseASCII replaces the term of t, which is ASCII, by its lower case.
func (p *pipeline) lowercaseASCII(t *pendingToken) {
	termStart := len(p.termBytes)
	p.copyTermPrefix(*t, int(t.termEnd-t.termStart))
	term := p.termBytes[termStart:]
	for i, character := range term {
		if character-'A' <= 'Z'-'A' {
			character |= 0x20
		}
		term[i] = character
	}
	t.termStart, t.termEnd = uint32(termStart), uint32(len(p.termBytes))
	t.combinedClasses = t.combinedClasses&^(classUpper|classLowercaseChanges|classUnicodeFoldChanges) | classLower
}

// lowercaseRune also maps the Greek final sigma to the medial one, since both have the same upper case.
func lowercaseRune(r rune) rune {
	if r == 'ς' {
		return 'σ'
	}
	return unicode.ToLower(r)
}

func removeEnglishStopWords(p *pipeline) {
	for i, t := range p.tokens {
		if isEnglishStopWord(p.getTerm(t)) {
			p.replaceTerm(&p.tokens[i], len(p.termBytes))
		}
	}
}

// isEnglishStopWord reports whether term is one of the 33 words of Lucene's default English list.
func isEnglishStopWord(term []byte) bool {
	switch string(term) {
	case "a", "an", "and", "are", "as", "at", "be", "but", "by", "for", "if", "in", "into", "is", "it", "no", "not",
		"of", "on", "or", "such", "that", "the", "their", "then", "there", "these", "they", "this", "to", "was",
		"will", "with":
		return true
	default:
		return false
	}
}

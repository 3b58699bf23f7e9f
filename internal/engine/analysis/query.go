package analysis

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
	plain := s.WithoutHTML()
	tokens := plain.Analyze([]byte(text))
	var sequence Sequence
	if isPrefix {
		plain.Analyzer.Filters = nil
		for _, name := range s.Analyzer.Filters {
			if !filters[name].isStemmer && name != filterStopEnglish {
				plain.Analyzer.Filters = append(plain.Analyzer.Filters, name)
			}
		}
		partial := plain.Analyze([]byte(text))
		if len(partial) == 0 {
			return QueryText{}
		}
		last := partial[len(partial)-1]
		sequence.Prefix = last.Term
		if len(tokens) == 0 || tokens[len(tokens)-1].Position < last.Position {
			tokens = append(tokens, Token{Position: last.Position})
		}
	}
	if len(tokens) == 0 {
		return QueryText{}
	}
	for _, token := range tokens {
		sequence.Terms = append(sequence.Terms, QueryTerm{token.Term, uint32(token.Position - tokens[0].Position)})
	}
	return QueryText{Alternatives: []Sequence{sequence}}
}

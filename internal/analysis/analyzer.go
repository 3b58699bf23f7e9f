package analysis

// TermID identifies a term within one Analyzer until TrimCache resets it. IDs are dense and start at 0.
type TermID uint32

// Field is an analyzed text. Terms, Positions, Starts and Ends have one element per token, as in Token.
type Field struct {
	Terms                   []TermID
	Positions, Starts, Ends []uint32
	Chunks                  []Chunk
}

// Analyzer analyzes many texts with one scheme. It is not safe for concurrent use.
type Analyzer struct {
	scheme  *Scheme
	termIDs map[string]TermID
	terms   [][]byte
}

// NewAnalyzer returns an Analyzer with an empty cache.
func NewAnalyzer(scheme *Scheme) *Analyzer {
	return &Analyzer{scheme: scheme, termIDs: map[string]TermID{}}
}

// AnalyzeField overwrites field with the tokens and chunks of text.
func (a *Analyzer) AnalyzeField(text []byte, field *Field) {
	*field = Field{field.Terms[:0], field.Positions[:0], field.Starts[:0], field.Ends[:0], field.Chunks[:0]}
	for _, token := range a.scheme.Analyze(text) {
		id, ok := a.termIDs[token.Term]
		if !ok {
			id = TermID(len(a.terms))
			a.termIDs[token.Term], a.terms = id, append(a.terms, []byte(token.Term))
		}
		field.Terms, field.Positions = append(field.Terms, id), append(field.Positions, uint32(token.Position))
		field.Starts, field.Ends = append(field.Starts, uint32(token.Start)), append(field.Ends, uint32(token.End))
	}
	field.Chunks = a.scheme.Chunker.appendChunks(field.Chunks, text, field.Starts)
}

// GetTerm returns the term of id.
func (a *Analyzer) GetTerm(id TermID) []byte { return a.terms[id] }

// GetTermCount returns the number of assigned term IDs.
func (a *Analyzer) GetTermCount() int { return len(a.terms) }

// TrimCache resets the cache if it is past its bound, which invalidates all term IDs.
func (a *Analyzer) TrimCache() {
	if len(a.terms) > 1<<19 {
		*a = *NewAnalyzer(a.scheme)
	}
}

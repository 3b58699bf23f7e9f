package search

import (
	"context"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Explanation takes the score of one document apart. If Matches, Title.Score + Chunk.Score is Score
// up to rounding.
type Explanation struct {
	// Matches means that the query finds the document. Otherwise Score is 0, and the fields show
	// which terms are missing.
	Matches      bool
	Score        float64
	Title, Chunk FieldExplanation
	// Chunk describes the best of ChunkCount chunks, which is the bytes ChunkStart to ChunkEnd of the body.
	ChunkIndex, ChunkCount int
	ChunkStart, ChunkEnd   uint32
}

// FieldExplanation is the contribution of a title or a chunk.
type FieldExplanation struct {
	// Score is the sum of the terms' scores.
	Score float64
	Boost float64
	// Length counts tokens, and AverageLength those of the UnitCount titles or chunks of the organization.
	Length        int
	AverageLength float64
	UnitCount     uint64
	// Terms has an element for each scored term of the query, and then for each prefix.
	Terms []TermExplanation
}

// addPrefixes adds the weight of each prefix in the whole field that counter has analyzed.
func (f *FieldExplanation) addPrefixes(counter *termCounter) {
	for _, prefix := range counter.query.prefixes.scored {
		part := TermExplanation{Term: prefix.text + "*", IDF: 1}
		for _, id := range counter.field.Terms {
			if prefix.matchesTerm(counter.analyzer.GetTerm(id)) {
				part.Frequency, part.Score = part.Frequency+1, f.Boost
			}
		}
		f.Terms, f.Score = append(f.Terms, part), f.Score+part.Score
	}
}

// TermExplanation is the contribution of one term to a field.
type TermExplanation struct {
	Term              string
	Frequency         uint32
	DocumentFrequency uint64
	IDF, Score        float64
}

// Explain scores one document under statistics. Matches and Score come from the same code as a
// search, on an index of that document alone. The parts are counted from its tokens.
func (q *Query) Explain(ctx context.Context, title, body []byte, statistics Statistics) (*Explanation, error) {
	builder, index := segment.NewBuilder(q.scheme), NewIndex()
	builder.Add(segment.Document{Title: title, Body: body, TextTimestamp: 1})
	index.Add(builder.Finish(), []Ordinal{0})
	hits, err := index.GetView().NewLookup(q).Search(ctx, Options{Statistics: statistics, Limit: 1})
	if err != nil {
		return nil, err
	}
	result := &Explanation{Matches: len(hits) > 0}
	if result.Matches {
		result.Score = hits[0].Score
	}

	scorer, counter := &q.scheme.Scorer, termCounter{query: q, analyzer: analysis.NewAnalyzer(q.scheme), frequencies: make([]uint32, q.scoredCount)}
	titles := fieldStatistics{scorer, scorer.TitleBoost, statistics.DocumentCount, statistics.TitleTokenCount, statistics.TitleFrequencies}
	counter.analyzeField(title)
	result.Title = titles.explainField(&counter, counter.field.Terms)
	result.Title.addPrefixes(&counter)

	chunks := fieldStatistics{scorer, 1, statistics.ChunkCount, statistics.ChunkTokenCount, statistics.ChunkFrequencies}
	counter.analyzeField(body)
	field := &counter.field
	var bestTerms []analysis.TermID
	bestScore := -1.0
	for i, chunk := range field.Chunks {
		terms, score := field.Terms[chunk.StartToken:chunk.EndToken], 0.0
		counter.countTerms(terms)
		for _, term := range counter.presentTerms {
			score += chunks.computeScore(term, counter.frequencies[term], len(terms))
		}
		if score > bestScore {
			bestScore, bestTerms = score, terms
			result.ChunkIndex, result.ChunkStart, result.ChunkEnd = i, field.Starts[chunk.StartToken], field.Ends[chunk.EndToken-1]
		}
	}
	result.Chunk, result.ChunkCount = chunks.explainField(&counter, bestTerms), len(field.Chunks)
	result.Chunk.addPrefixes(&counter)
	return result, nil
}

// termCounter counts the scored terms of a query in analyzed text.
type termCounter struct {
	query    *Query
	analyzer *analysis.Analyzer
	field    analysis.Field
	// queryTerms lists, for each TermID, the scored terms that it is an occurrence of.
	queryTerms [][]int
	// frequencies has an element for each scored term, which is 0 unless presentTerms lists it.
	frequencies  []uint32
	presentTerms []int
}

func (c *termCounter) analyzeField(text []byte) {
	c.analyzer.AnalyzeField(text, &c.field)
	for id := len(c.queryTerms); id < c.analyzer.GetTermCount(); id++ {
		var indexes []int
		if index, found := c.query.termIndexes[string(c.analyzer.GetTerm(analysis.TermID(id)))]; found && index < c.query.scoredCount {
			indexes = append(indexes, index)
		}
		c.queryTerms = append(c.queryTerms, indexes)
	}
}

// countTerms sets frequencies and presentTerms, in a time that does not depend on the query's length.
func (c *termCounter) countTerms(terms []analysis.TermID) {
	for _, index := range c.presentTerms {
		c.frequencies[index] = 0
	}
	c.presentTerms = c.presentTerms[:0]
	for _, id := range terms {
		for _, index := range c.queryTerms[id] {
			if c.frequencies[index]++; c.frequencies[index] == 1 {
				c.presentTerms = append(c.presentTerms, index)
			}
		}
	}
}

// fieldStatistics is the half of Statistics that concerns titles, or chunks.
type fieldStatistics struct {
	scorer                *analysis.ScorerConfig
	boost                 float64
	unitCount, tokenCount uint64
	documentFrequencies   []uint64
}

func (f *fieldStatistics) computeScore(term int, frequency uint32, length int) float64 {
	if frequency == 0 {
		return 0
	}
	weight := newFieldWeight(f.scorer, f.boost, f.unitCount, f.tokenCount, f.documentFrequencies[term])
	return weight.computeWeight(frequency, uint32(length))
}

func (f *fieldStatistics) explainField(counter *termCounter, terms []analysis.TermID) FieldExplanation {
	result := FieldExplanation{
		Boost: f.boost, Length: len(terms), UnitCount: f.unitCount, AverageLength: float64(f.tokenCount) / float64(max(f.unitCount, 1)),
	}
	counter.countTerms(terms)
	for term, frequency := range counter.frequencies {
		part := TermExplanation{
			Term: string(counter.query.terms[term].text), Frequency: frequency, DocumentFrequency: f.documentFrequencies[term],
			IDF:   newFieldWeight(f.scorer, 1, f.unitCount, f.tokenCount, f.documentFrequencies[term]).factor,
			Score: f.computeScore(term, frequency, len(terms)),
		}
		result.Terms, result.Score = append(result.Terms, part), result.Score+part.Score
	}
	return result
}

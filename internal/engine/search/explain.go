package search

import (
	"context"
	"errors"
	"sort"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// The occurrences and the distinct terms that a query may match in one text take these bytes each in a shared analysis, which ends at maxExplainedBytes.
const bytesPerExplainedOccurrence, bytesPerExplainedTerm, maxExplainedBytes = 48, 150, 128 << 20

var errTooManyMatches = errors.New("the matches in one text exceed maxExplainedBytes")

// Explanation takes the score of one document apart. If Matches, Score is Factor times the sum of
// Title.Score, Chunk.Score and the scores of Fields.
type Explanation struct {
	// Matches means that the query finds the document. Otherwise Score is 0, and the fields show
	// which terms are missing.
	Matches bool
	// MatchesID means that the query is the document's ID. Score is then above that of any other document.
	MatchesID     bool
	Score, Factor float64
	Title, Chunk  FieldExplanation
	// Chunk describes the best of ChunkCount chunks, which is the bytes ChunkStart to ChunkEnd of the body, or of the section ChunkSection.
	ChunkIndex, ChunkCount int
	ChunkStart, ChunkEnd   uint32
	ChunkSection           string
	Fields                 []FieldMatch
}

// FieldMatch is the contribution of a word or a phrase that an attribute contains.
type FieldMatch struct {
	Field string
	// Terms ends with the prefix and a '*', if there is one.
	Terms        []string
	Boost, Score float64
}

// addFields sets e.Fields, and returns the sum of their scores.
func (e *Explanation) addFields(q *queryplan.Plan, matches []OverlayMatch, statistics *Statistics) (sum float64) {
	for _, match := range matches {
		sequence, field := &q.OverlaySequences[match.SequenceIndex], q.Fields[match.FieldIndex]
		part := FieldMatch{Field: field.Name, Boost: field.Boost, Score: weighOverlayMatch(q, statistics, match.SequenceIndex, match.FieldIndex)}
		for term := range sequence.ListTerms {
			part.Terms = append(part.Terms, string(q.Terms[term].Text))
		}
		if sequence.HasPrefix() {
			part.Terms = append(part.Terms, q.Prefixes[sequence.Prefix].Text+"*")
		}
		e.Fields, sum = append(e.Fields, part), sum+part.Score
	}
	return sum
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

func (f *FieldExplanation) addTerm(part TermExplanation) {
	f.Terms, f.Score = append(f.Terms, part), f.Score+part.Score
}

// addPrefix adds the best completion of prefix in the only document of s. Its chunk may be another than e.Chunk.
func (e *Explanation) addPrefix(prefix queryplan.Prefix, namespace analysis.Namespace, s *segment.Segment, weight *termWeight) {
	title := TermExplanation{Term: prefix.Text + "*", IDF: weight.chunk.factor}
	chunk := title
	var completion segment.Postings
	var layout segment.Layout
	layout.Reset(s, 0)
	_ = new(positionReader).visitCompletions(s, qualifyPrefix(namespace, prefix), 0, &completion, func() error { // The function never fails.
		titleFrequency, positions := layout.CutTitle(completion.AppendRange(nil, 0, s.GetPositionCount()))
		titleWeight := weight.title.computeWeight(titleFrequency, layout.TitleLength)
		if best, chunkWeight := weight.findBestChunk(&layout, positions); titleWeight+chunkWeight > title.Score+chunk.Score {
			title.Frequency, title.Score = titleFrequency, titleWeight
			chunk.Frequency, chunk.Score = best.Frequency, chunkWeight
		}
		return nil
	})
	e.Title.addTerm(title)
	e.Chunk.addTerm(chunk)
}

// TermExplanation is the contribution of one term to a field.
type TermExplanation struct {
	Term              string
	Frequency         uint32
	DocumentFrequency uint64
	IDF, Score        float64
}

// Explain scores one document under statistics. Matches and Score come from the same code as a
// search, on an index of that document alone, which for a long text may have only the terms that q may read. The parts are counted from its tokens. recency is as for Lookup.GetTime,
// and overlay as for Lookup.SetOverlay, with the ordinal 0. All sections of text are readable.
func Explain(ctx context.Context, q *queryplan.Plan, text segment.Document, recency float64, overlay []OverlayMatch, statistics Statistics) (*Explanation, error) {
	if q.Err != nil {
		return nil, q.Err
	}
	if text.TextTimestamp = 1; canSpanSections(q) {
		text.Sections = nil
	}
	result, source, err := explainFields(ctx, q, text, &statistics, len(text.Sections) == 0)
	if errors.Is(err, errTooManyMatches) {
		result, source, err = explainFields(ctx, q, text, &statistics, false)
	}
	if err != nil {
		return nil, err
	}
	scorer, index := &q.Scheme.Scorer, NewIndex()
	index.Add(source, []Ordinal{0})
	lookup := index.GetView().NewLookup(q)
	lookup.GetTime = func(Ordinal) float64 { return recency }
	if err := lookup.SetOverlay(overlay, &statistics); err != nil {
		return nil, err
	}
	namespace := analysis.PlainNamespace
	if len(text.Sections) > 0 {
		namespace = analysis.CompleteNamespace
		lookup.SetSections(Sections{GetReadable: func(Ordinal) document.SectionSet { return document.AllSections }})
	}
	hits, err := lookup.Search(ctx, Options{Statistics: statistics, Limit: 1})
	if err != nil {
		return nil, err
	}
	if result.Matches = len(hits) > 0; result.Matches {
		result.Score = hits[0].Score
	}
	for i, prefix := range q.Prefixes[:q.ScoredPrefixCount] {
		weight := newPrefixWeight(scorer, &statistics)
		weight.title.factor, weight.chunk.factor = q.PrefixWeights[i]*weight.title.factor, q.PrefixWeights[i]
		result.addPrefix(prefix, namespace, source, &weight)
	}
	fieldScore := result.addFields(q, overlay, &statistics)
	if result.Factor = 1; result.Score > 0 && scorer.Boosts != (analysis.Boosts{}) {
		result.Factor = min(result.Score/(result.Title.Score+result.Chunk.Score+fieldScore), 1)
	}
	if result.MatchesID = text.ID != "" && text.ID == q.DocumentID; result.MatchesID {
		result.Matches, result.Score = true, ComputeIDScore(q, &statistics)
	}
	return result, nil
}

// explainFields returns the parts of the terms, and a segment of text. If sharesAnalysis, one analysis serves both, unless it
// returns errTooManyMatches. Otherwise the segment has all terms, which takes longer but less memory for each.
func explainFields(ctx context.Context, q *queryplan.Plan, text segment.Document, statistics *Statistics, sharesAnalysis bool) (*Explanation, *segment.Segment, error) {
	result := &Explanation{}
	scorer, counter := &q.Scheme.Scorer, termCounter{query: q, analyzer: analysis.NewAnalyzer(q.Scheme),
		frequencies: make([]uint32, q.ScoredCount)}
	if sharesAnalysis {
		counter.mayReadTerm = newTermSelector(q)
	}
	titles := fieldStatistics{q, scorer.TitleBoost, statistics.DocumentCount, statistics.TitleTokenCount, statistics.TitleFrequencies}
	if err := counter.analyzeField(ctx, text.Title, analysis.GetTitleType(text.ContentType)); err != nil {
		return nil, nil, err
	}
	result.Title = titles.explainField(&counter, analysis.Chunk{EndToken: len(counter.field.Terms)})
	title := counter.field
	counter.field = analysis.Field{}

	chunks := fieldStatistics{q, 1, statistics.ChunkCount, statistics.ChunkTokenCount, statistics.ChunkFrequencies}
	bestScore := -1.0
	result.Chunk = chunks.explainField(&counter, analysis.Chunk{})
	for _, part := range append([]document.Section{{Text: text.Body}}, text.Sections...) {
		if err := counter.analyzeField(ctx, part.Text, text.ContentType); err != nil {
			return nil, nil, err
		}
		field := &counter.field
		if index, score := chunks.findBestChunk(&counter); score > bestScore {
			chunk := field.Chunks[index]
			bestScore, result.Chunk, result.ChunkIndex, result.ChunkSection = score, chunks.explainField(&counter, chunk), result.ChunkCount+index, part.Name
			result.ChunkStart, result.ChunkEnd = field.Starts[chunk.StartToken], field.Ends[chunk.EndToken-1]
		}
		result.ChunkCount += len(field.Chunks)
	}
	if sharesAnalysis {
		return result, segment.BuildAnalyzed(q.Scheme, counter.analyzer, text, title, counter.field), nil
	}
	builder := segment.NewBuilder(q.Scheme)
	builder.Add(text)
	return result, builder.Finish(), nil
}

// newTermSelector returns a function that is true for each term on whose postings a search for q can depend.
func newTermSelector(q *queryplan.Plan) func(term []byte) bool {
	isPrefix, isStem, maxPrefixBytes := map[string]bool{}, map[string]bool{}, 0
	for _, prefix := range q.Prefixes {
		isPrefix[prefix.Text], isStem[prefix.Stem], maxPrefixBytes = true, true, max(maxPrefixBytes, len(prefix.Text))
	}
	isSearched := func(term []byte) bool {
		for end := min(len(term), maxPrefixBytes); end > 0; end-- {
			if isPrefix[string(term[:end])] {
				return true
			}
		}
		return queryplan.FindTerm(q, term) != queryplan.NoTerm || isStem[string(term)]
	}
	return func(term []byte) bool {
		marked, isMarker := analysis.CutPartMarker(term)
		return isSearched(term) || isMarker && (len(marked) == 0 || len(term) > analysis.MaxTermBytes-utf8.UTFMax || isSearched(marked))
	}
}

// termCounter counts the scored terms of a query in analyzed text.
type termCounter struct {
	query    *queryplan.Plan
	analyzer *analysis.Analyzer
	field    analysis.Field
	// mayReadTerm, unless nil, selects the terms of a long text in place of the query's own.
	mayReadTerm func(term []byte) bool
	// queryTerms has, for each TermID, the index of its scored term or -1.
	queryTerms []int
	// frequencies has an element for each scored term, which is 0 unless presentTerms lists it.
	frequencies  []uint32
	presentTerms []int
}

func (c *termCounter) analyzeField(ctx context.Context, text []byte, contentType document.ContentType) error {
	err := c.analyzer.AnalyzeSelected(text, contentType, &c.field, analysis.TermSelector{
		IsSelected: func(term []byte) bool {
			if c.mayReadTerm != nil {
				return c.mayReadTerm(term)
			}
			return queryplan.FindTerm(c.query, term) != queryplan.NoTerm
		},
		CheckSection: func(_, occurrenceCount, termCount int) error {
			if c.mayReadTerm != nil && occurrenceCount*bytesPerExplainedOccurrence+termCount*bytesPerExplainedTerm > maxExplainedBytes {
				return errTooManyMatches
			}
			return ctx.Err()
		},
	})
	for id := len(c.queryTerms); id < c.analyzer.GetTermCount(); id++ {
		index := queryplan.FindTerm(c.query, c.analyzer.GetTerm(analysis.TermID(id)))
		if index >= c.query.ScoredCount {
			index = -1
		}
		c.queryTerms = append(c.queryTerms, index)
	}
	return err
}

// countTerms sets frequencies and presentTerms, in a time that does not depend on the query's length.
func (c *termCounter) countTerms(chunk analysis.Chunk) {
	for _, index := range c.presentTerms {
		c.frequencies[index] = 0
	}
	c.presentTerms = c.presentTerms[:0]
	for _, id := range c.field.Terms[chunk.StartToken:chunk.EndToken] {
		c.countTerm(id)
	}
	variants := c.field.Variants
	findVariant := func(token int) int {
		return sort.Search(len(variants), func(i int) bool { return int(variants[i].TokenIndex) >= token })
	}
	for _, variant := range variants[findVariant(chunk.StartToken):findVariant(chunk.EndToken)] {
		c.countTerm(variant.Term)
	}
}

func (c *termCounter) countTerm(id analysis.TermID) {
	if index := c.queryTerms[id]; index >= 0 {
		if c.frequencies[index]++; c.frequencies[index] == 1 {
			c.presentTerms = append(c.presentTerms, index)
		}
	}
}

// fieldStatistics is the half of Statistics that concerns titles, or chunks.
type fieldStatistics struct {
	query                 *queryplan.Plan
	boost                 float64
	unitCount, tokenCount uint64
	documentFrequencies   []uint64
}

func (f *fieldStatistics) weighTerm(term int, boost float64) fieldWeight {
	return weighField(f.query, term, boost, f.unitCount, f.tokenCount, f.documentFrequencies)
}

func (f *fieldStatistics) computeScore(term int, frequency uint32, length int) float64 {
	if frequency == 0 {
		return 0
	}
	weight := f.weighTerm(term, f.boost)
	return weight.computeWeight(frequency, uint32(length))
}

// findBestChunk returns the first chunk of counter.field with the highest score, which is -1 without any.
func (f *fieldStatistics) findBestChunk(counter *termCounter) (bestIndex int, bestScore float64) {
	bestScore = -1
	for i, chunk := range counter.field.Chunks {
		score := 0.0
		counter.countTerms(chunk)
		for _, term := range counter.presentTerms {
			score += f.computeScore(term, counter.frequencies[term], chunk.EndToken-chunk.StartToken)
		}
		if score > bestScore {
			bestIndex, bestScore = i, score
		}
	}
	return bestIndex, bestScore
}

func (f *fieldStatistics) explainField(counter *termCounter, chunk analysis.Chunk) FieldExplanation {
	result := FieldExplanation{
		Boost: f.boost, Length: chunk.EndToken - chunk.StartToken, UnitCount: f.unitCount,
		AverageLength: float64(f.tokenCount) / float64(max(f.unitCount, 1)),
	}
	counter.countTerms(chunk)
	for term, frequency := range counter.frequencies {
		part := TermExplanation{
			Term: string(counter.query.Terms[term].Text), Frequency: frequency, DocumentFrequency: f.documentFrequencies[term],
			IDF:   f.weighTerm(term, 1).factor,
			Score: f.computeScore(term, frequency, result.Length),
		}
		result.addTerm(part)
	}
	return result
}

// Package reference is a brute-force implementation of the search contract, against which the engine is checked.
// It shares only the methods of analysis.Scheme with the engine, and examines every document for every query.
package reference

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Document is the current text of a document.
type Document struct{ ID, Title, Body string }

// Request is a query with its options.
type Request struct {
	Query string
	// MatchAny selects the operator "or", of whose words a match needs MinWordCount.
	MatchAny     bool
	MinWordCount int
	Synonyms     [][]string
	Corrections  []*pb.Correction
	// AgeDaysByID is for a scorer with recency.
	AgeDaysByID map[string]float64
}

// Hit is a matching document.
type Hit struct {
	ID    string
	Score float64
}

// Index holds the analyzed documents of one organization. It is immutable and safe for concurrent use.
type Index struct {
	scheme    *analysis.Scheme
	documents []analyzedDocument
	titles    statistics
	chunks    statistics
}

type analyzedDocument struct {
	id                            string
	titlePositions, bodyPositions termPositions
	title                         passage
	chunks                        []passage
}

// A passage is a unit of scoring: a title or a chunk.
type passage struct {
	tokenCount      int
	termFrequencies map[string]int
}

// statistics describes all titles or all chunks.
type statistics struct {
	passageCount, tokenCount int
	documentFrequencies      map[string]int
}

// NewIndex analyzes documents, whose IDs must be distinct.
func NewIndex(scheme *analysis.Scheme, documents []Document) *Index {
	x := &Index{
		scheme: scheme,
		titles: statistics{documentFrequencies: map[string]int{}},
		chunks: statistics{documentFrequencies: map[string]int{}},
	}
	for _, document := range documents {
		body := []byte(document.Body)
		titleTokens, bodyTokens := scheme.AnalyzeWithMarkers([]byte(document.Title)), scheme.AnalyzeWithMarkers(body)
		analyzed := analyzedDocument{
			id:             document.ID,
			titlePositions: collectPositions(titleTokens),
			bodyPositions:  collectPositions(bodyTokens),
			title:          x.titles.addPassage(titleTokens),
		}
		for _, chunk := range scheme.SplitChunks(body, bodyTokens) {
			analyzed.chunks = append(analyzed.chunks, x.chunks.addPassage(bodyTokens[chunk.StartToken:chunk.EndToken]))
		}
		x.documents = append(x.documents, analyzed)
	}
	return x
}

// Search returns every match, by descending score and then by ID. matchAny selects the operator "or".
// The caller applies permissions, filters and the limit.
func (x *Index) Search(queryText string, matchAny bool) []Hit {
	return x.SearchWithMinWords(queryText, matchAny, 0)
}

// SearchWithMinWords is Search for the documents with at least minWordCount of the words of the operator "or".
func (x *Index) SearchWithMinWords(queryText string, matchAny bool, minWordCount int) []Hit {
	return x.FindHits(Request{Query: queryText, MatchAny: matchAny, MinWordCount: minWordCount})
}

// FindHits is Search with all options.
func (x *Index) FindHits(request Request) []Hit {
	q, id := parseQuery(x.scheme, request), strings.TrimPrefix(strings.TrimSpace(request.Query), "#")
	var hits []Hit
	for i := range x.documents {
		if document := &x.documents[i]; document.id == id && idPattern.MatchString(id) && q.scoredTerms != nil {
			hits = append(hits, Hit{ID: id, Score: x.computeIDScore(q)})
		} else if document.matchesQuery(q, request.MinWordCount) {
			score := x.scoreTerms(document, q.scoredTerms, true)
			for _, prefix := range q.scoredPrefixes {
				score += prefix.weight * x.scorePrefix(document, prefix.Sequence)
			}
			hits = append(hits, Hit{ID: document.id, Score: score * x.computeBoostFactor(document, q, request.AgeDaysByID[document.id])})
		}
	}
	slices.SortFunc(hits, compareRanks)
	return hits
}

// idPattern matches the IDs by which a query finds a document.
var idPattern = regexp.MustCompile(`^\S*[-_0-9]\S*$`)

// computeIDScore returns 1 more than the limit of all other scores.
func (x *Index) computeIDScore(q query) float64 {
	titleBoost := x.scheme.Scorer.TitleBoost
	score := 1 + float64(len(q.scoredPrefixes))*(titleBoost+1)
	for _, term := range q.scoredTerms {
		score += term.weight * (titleBoost*x.computeIDF(term, x.titles) + x.computeIDF(term, x.chunks))
	}
	return score
}

func (x *Index) scoreTerms(document *analyzedDocument, terms []sequence, usesIDF bool) float64 {
	chunkScore := 0.0
	for _, chunk := range document.chunks {
		chunkScore = max(chunkScore, x.scorePassage(terms, usesIDF, chunk, x.chunks))
	}
	return x.scheme.Scorer.TitleBoost*x.scorePassage(terms, usesIDF, document.title, x.titles) + chunkScore
}

// scorePrefix returns the score of the best term that prefix matches, without its inverse document frequency.
func (x *Index) scorePrefix(document *analyzedDocument, prefix analysis.Sequence) (score float64) {
	for _, positions := range []termPositions{document.titlePositions, document.bodyPositions} {
		for term := range positions {
			if matchesTerm(prefix, 0, term) {
				score = max(score, x.scoreTerms(document, []sequence{{Sequence: analysis.Sequence{Terms: []analysis.QueryTerm{{Text: term}}}, weight: 1}}, false))
			}
		}
	}
	return score
}

func compareRanks(a, b Hit) int {
	return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.ID, b.ID))
}

func (x *Index) computeIDF(term sequence, s statistics) float64 {
	n, df := float64(s.passageCount), float64(max(s.documentFrequencies[term.Terms[0].Text], s.documentFrequencies[term.typedTerm]))
	if x.scheme.Scorer.Type == analysis.ScorerBM25 {
		return math.Log(1 + (n-df+0.5)/(df+0.5))
	}
	return 1 + math.Log((n+1)/(df+1))
}

func (x *Index) scorePassage(terms []sequence, usesIDF bool, p passage, s statistics) float64 {
	scorer, length, averageLength := x.scheme.Scorer, float64(p.tokenCount), float64(s.tokenCount)/float64(s.passageCount)
	sum := 0.0
	for _, term := range terms {
		tf := float64(p.termFrequencies[term.Terms[0].Text])
		if tf == 0 {
			continue
		}
		weight := math.Sqrt(tf / length)
		if scorer.Type == analysis.ScorerBM25 {
			weight = tf / (tf + scorer.K1*(1-scorer.B+scorer.B*length/averageLength))
		}
		if usesIDF {
			weight *= x.computeIDF(term, s)
		}
		sum += term.weight * weight
	}
	return sum
}

func (s *statistics) addPassage(tokens []analysis.Token) passage {
	p := passage{tokenCount: len(tokens), termFrequencies: map[string]int{}}
	for _, token := range flattenTokens(tokens) {
		p.termFrequencies[token.Term]++
	}
	for term := range p.termFrequencies {
		s.documentFrequencies[term]++
	}
	s.passageCount++
	s.tokenCount += len(tokens)
	return p
}

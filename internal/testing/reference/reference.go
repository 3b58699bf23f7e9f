// Package reference is a brute-force implementation of the search contract, against which the engine is checked.
// It shares only the methods of analysis.Scheme with the engine, and examines every document for every query.
package reference

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Document is the current text of a document.
type Document struct{ ID, Title, Body string }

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

// termPositions maps each term of a title or body to its positions, in increasing order.
type termPositions map[string][]int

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
		titleTokens, bodyTokens := scheme.Analyze([]byte(document.Title)), scheme.Analyze(body)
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
	q := parseQuery(x.scheme, queryText)
	var hits []Hit
	for _, document := range x.documents {
		if !document.matchesQuery(q, matchAny) {
			continue
		}
		chunkScore := 0.0
		for _, chunk := range document.chunks {
			chunkScore = max(chunkScore, x.scorePassage(q, chunk, x.chunks))
		}
		titleScore := x.scorePassage(q, document.title, x.titles)
		for _, p := range q.prefixes {
			if document.titlePositions.containsPrefix(p) {
				titleScore++
			}
			if document.bodyPositions.containsPrefix(p) {
				chunkScore++
			}
		}
		hits = append(hits, Hit{ID: document.id, Score: x.scheme.Scorer.TitleBoost*titleScore + chunkScore})
	}
	slices.SortFunc(hits, compareRanks)
	return hits
}

func compareRanks(a, b Hit) int {
	return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.ID, b.ID))
}

func (x *Index) scorePassage(q query, p passage, s statistics) float64 {
	scorer, n, length := x.scheme.Scorer, float64(s.passageCount), float64(p.tokenCount)
	averageLength := float64(s.tokenCount) / n
	sum := 0.0
	for _, term := range q.scoredTerms {
		tf := float64(p.termFrequencies[term])
		if tf == 0 {
			continue
		}
		df := float64(s.documentFrequencies[term])
		if scorer.Type == analysis.ScorerBM25 {
			sum += math.Log(1+(n-df+0.5)/(df+0.5)) * tf / (tf + scorer.K1*(1-scorer.B+scorer.B*length/averageLength))
		} else {
			sum += (1 + math.Log((n+1)/(df+1))) * math.Sqrt(tf/length)
		}
	}
	return sum
}

func (s *statistics) addPassage(tokens []analysis.Token) passage {
	p := passage{tokenCount: len(tokens), termFrequencies: map[string]int{}}
	for _, token := range tokens {
		p.termFrequencies[token.Term]++
	}
	for term := range p.termFrequencies {
		s.documentFrequencies[term]++
	}
	s.passageCount++
	s.tokenCount += len(tokens)
	return p
}

func (d analyzedDocument) matchesQuery(q query, matchAny bool) bool {
	switch {
	case len(q.scoredTerms)+len(q.prefixes) == 0 || slices.ContainsFunc(q.excludedPrefixes, d.containsPrefix):
		return false
	case !containsAll(q.phrases, d.containsPhrase) || slices.ContainsFunc(q.exclusions, d.containsPhrase):
		return false
	case matchAny:
		return len(q.phrases) > 0 || slices.ContainsFunc(q.bareTerms, d.containsTerm) || slices.ContainsFunc(q.prefixes, d.containsPrefix)
	default:
		return containsAll(q.bareTerms, d.containsTerm) && containsAll(q.prefixes, d.containsPrefix)
	}
}

func containsAll[T any](values []T, contains func(T) bool) bool {
	return !slices.ContainsFunc(values, func(value T) bool { return !contains(value) })
}

func (d analyzedDocument) containsTerm(term string) bool {
	return len(d.titlePositions[term]) > 0 || len(d.bodyPositions[term]) > 0
}

func (d analyzedDocument) containsPhrase(p phrase) bool {
	return d.titlePositions.containsPhrase(p) || d.bodyPositions.containsPhrase(p)
}

func collectPositions(tokens []analysis.Token) termPositions {
	positions := termPositions{}
	for _, token := range tokens {
		positions[token.Term] = append(positions[token.Term], token.Position)
	}
	return positions
}

func (positions termPositions) containsPhrase(p phrase) bool {
	return slices.ContainsFunc(positions[p[0].Term], func(firstPosition int) bool {
		return containsAll(p, func(token analysis.Token) bool {
			_, found := slices.BinarySearch(positions[token.Term], firstPosition+token.Position-p[0].Position)
			return found
		})
	})
}

func (d analyzedDocument) containsPrefix(p prefix) bool {
	return d.titlePositions.containsPrefix(p) || d.bodyPositions.containsPrefix(p)
}

func (positions termPositions) containsPrefix(p prefix) bool {
	for term := range positions {
		if strings.HasPrefix(term, p.text) || term == p.stem {
			return true
		}
	}
	return false
}

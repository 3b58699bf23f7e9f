// Package reference is a brute-force implementation of the search contract, against which the engine is checked.
// It shares only the methods of analysis.Scheme with the engine, and examines every document for every query.
package reference

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Document is the current text of a document.
type Document struct {
	ID, Title, Body string
	// Fields has the texts of the elements of each attribute.
	Fields map[string][]string
	// Sections has the texts of those that the user may read. Statistics omit them.
	Sections []string
}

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
	// documentCounts has the number of documents with each term in their title or body.
	documentCounts map[string]int
}

type analyzedDocument struct {
	id string
	// texts has the positions in the title, in the body, and in each section.
	texts  []termPositions
	title  passage
	chunks []passage
	fields []analyzedField
}

// A passage is a unit of scoring: a title or a chunk.
type passage struct {
	tokenCount      int
	termFrequencies map[string]int
}

// statistics describes all titles or all chunks.
type statistics struct {
	passageCount        int
	tokenCount          float64
	documentFrequencies map[string]int
}

// NewIndex analyzes documents, whose IDs must be distinct.
func NewIndex(scheme *analysis.Scheme, documents []Document) *Index {
	x := &Index{
		scheme: scheme, documentCounts: map[string]int{},
		titles: statistics{documentFrequencies: map[string]int{}},
		chunks: statistics{documentFrequencies: map[string]int{}},
	}
	for _, document := range documents {
		body := []byte(document.Body)
		titleTokens, bodyTokens := scheme.AnalyzeWithMarkers([]byte(document.Title)), scheme.AnalyzeWithMarkers(body)
		analyzed := analyzedDocument{
			id:     document.ID,
			fields: analyzeFields(scheme, document.Fields),
			texts:  []termPositions{collectPositions(titleTokens), collectPositions(bodyTokens)},
			title:  x.titles.addPassage(titleTokens),
		}
		for _, chunk := range scheme.SplitChunks(body, bodyTokens) {
			analyzed.chunks = append(analyzed.chunks, x.chunks.addPassage(bodyTokens[chunk.StartToken:chunk.EndToken]))
		}
		terms := maps.Clone(analyzed.title.termFrequencies)
		for _, chunk := range analyzed.chunks {
			maps.Copy(terms, chunk.termFrequencies)
		}
		for term := range terms {
			x.documentCounts[term]++
		}
		for _, section := range document.Sections {
			analyzed.addSection(scheme, []byte(section))
		}
		x.documents = append(x.documents, analyzed)
	}
	return x
}

func (d *analyzedDocument) addSection(scheme *analysis.Scheme, text []byte) {
	tokens, unused := scheme.AnalyzeWithMarkers(text), statistics{documentFrequencies: map[string]int{}}
	d.texts = append(d.texts, collectPositions(tokens))
	for _, chunk := range scheme.SplitChunks(text, tokens) {
		d.chunks = append(d.chunks, unused.addPassage(tokens[chunk.StartToken:chunk.EndToken]))
	}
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
	terms := make([]weightedTerm, len(q.scoredTerms))
	for i, term := range q.scoredTerms {
		terms[i] = weightedTerm{term.text, x.weighScoredTerm(term, x.titles), x.weighScoredTerm(term, x.chunks)}
	}
	var hits []Hit
	fieldSequences := x.weighFieldSequences(q)
	for i := range x.documents {
		fieldScore, maxFieldScore := x.documents[i].scoreFields(fieldSequences)
		if document := &x.documents[i]; document.id == id && idPattern.MatchString(id) && (q.scoredTerms != nil || q.matchesNothing) {
			hits = append(hits, Hit{ID: id, Score: x.computeIDScore(terms, len(q.scoredPrefixes)) + maxFieldScore})
		} else if document.matchesQuery(q, request.MinWordCount) {
			score := x.scoreTerms(document, terms) + fieldScore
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
func (x *Index) computeIDScore(terms []weightedTerm, prefixCount int) float64 {
	titleBoost := x.scheme.Scorer.TitleBoost
	score := 1 + float64(prefixCount)*(titleBoost+1)
	for _, term := range terms {
		score += titleBoost*term.titleWeight + term.chunkWeight
	}
	return score
}

// weightedTerm has the weights of a term, which include its inverse document frequencies.
type weightedTerm struct {
	text                     string
	titleWeight, chunkWeight float64
}

func (x *Index) scoreTerms(document *analyzedDocument, terms []weightedTerm) float64 {
	var titleScore, chunkScore float64
	for _, term := range terms {
		titleScore += term.titleWeight * x.weighFrequency(term.text, document.title, x.titles)
	}
	for _, chunk := range document.chunks {
		sum := 0.0
		for _, term := range terms {
			sum += term.chunkWeight * x.weighFrequency(term.text, chunk, x.chunks)
		}
		chunkScore = max(chunkScore, sum)
	}
	return x.scheme.Scorer.TitleBoost*titleScore + chunkScore
}

// scorePrefix returns the score of the best term that prefix matches, without its inverse document frequency.
func (x *Index) scorePrefix(document *analyzedDocument, prefix analysis.Sequence) (score float64) {
	for _, positions := range document.texts {
		for term := range positions {
			if matchesTerm(prefix, 0, term) {
				score = max(score, x.scoreTerms(document, []weightedTerm{{term, 1, 1}}))
			}
		}
	}
	return score
}

func compareRanks(a, b Hit) int {
	return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.ID, b.ID))
}

func (x *Index) computeIDF(term string, s statistics) float64 {
	n, df := float64(s.passageCount), float64(s.documentFrequencies[term])
	if x.scheme.Scorer.Type == analysis.ScorerBM25 {
		return math.Log(1 + (n-df+0.5)/(df+0.5))
	}
	return 1 + math.Log((n+1)/(df+1))
}

func (x *Index) weighScoredTerm(term scoredTerm, s statistics) (maxWeight float64) {
	for _, use := range term.sequences {
		weight, sourceWeight, isCounted := use.weight*x.computeIDF(term.text, s), 0.0, map[string]bool{}
		for _, source := range use.sources {
			for _, typed := range source.listTypedTerms() {
				if !isCounted[typed] {
					sourceWeight, isCounted[typed] = sourceWeight+source.weight*x.computeIDF(typed, s), true
				}
			}
		}
		if len(isCounted) > 0 {
			weight = min(weight, use.share*sourceWeight/float64(len(use.includeParts().Terms)))
		}
		maxWeight = max(maxWeight, weight)
	}
	return maxWeight
}

// weighFrequency returns the part of a term's score that depends on the passage.
func (x *Index) weighFrequency(term string, p passage, s statistics) float64 {
	scorer, length, averageLength := &x.scheme.Scorer, float64(p.tokenCount), s.getMeanLength()
	switch tf := float64(p.termFrequencies[term]); {
	case tf == 0:
		return 0
	case scorer.Type == analysis.ScorerBM25:
		return tf / (tf + scorer.K1*(1-scorer.B+scorer.B*length/averageLength))
	default:
		return math.Sqrt(tf / length)
	}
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
	s.tokenCount += float64(len(tokens))
	return p
}

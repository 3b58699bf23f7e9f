package search

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	// Guesses fall from the best possible score: first by firstGuessStep of it, and then by twice as much each time, up to
	// maxGuessStep. The one after lastGuessShare is 0.
	firstGuessStep, maxGuessStep, lastGuessShare = 0.03, 0.16, 0.2
	longListCount                                = 256
)

// findStem returns the location of the one completion that may not start with p.text, or segment.NoTerm.
func (p queryPrefix) findStem(s *segment.Segment) segment.Term {
	if p.stem == "" || strings.HasPrefix(p.stem, p.text) {
		return segment.NoTerm
	}
	return s.FindTerm([]byte(p.stem))
}

// visitCompletions calls visit with completion reset to each term of s that p matches. It omits most of those
// below minCombinedImpact.
func (r *positionReader) visitCompletions(
	s *segment.Segment, p queryPrefix, minCombinedImpact int, completion *segment.Postings, visit func() error,
) error {
	defer completion.Reset(s, segment.NoTerm)
	batch := make([]segment.Term, 0, maxBatchSize)
	if stem := p.findStem(s); stem != segment.NoTerm {
		batch = append(batch, stem)
	}
	for completions := s.FindCompletions([]byte(p.text)); ; batch = batch[:0] {
		if batch = completions.TakeTerms(batch, minCombinedImpact); len(batch) == 0 {
			return nil
		}
		for _, location := range batch {
			r.prefetcher.AddTerm(s, location)
		}
		r.prefetcher.LoadAll()
		for _, location := range batch {
			completion.Reset(s, location)
			if err := visit(); err != nil {
				return err
			}
		}
	}
}

// prefixScores holds what prefixes add to the scores of some documents of one segment.
type prefixScores struct {
	documents documentSet
	scores    []termScore // by document; unspecified outside documents
}

func (p *prefixScores) reset(documentCount int) {
	p.documents.resetEmpty(documentCount)
	p.scores = extendSlice(p.scores, documentCount)
}

func (p *prefixScores) getScore(document uint32) termScore {
	if p.documents.getBit(document) == 0 {
		return termScore{}
	}
	return p.scores[document]
}

func (p *prefixScores) setScore(document uint32, score termScore) {
	p.documents.addDocument(document)
	p.scores[document] = score
}

// prefixScorer scores prefixes one completion at a time. A prefix adds the highest score that one of its completions
// has by itself, with an inverse document frequency of 1. That needs no statistics, and impacts bound it, so a
// search reads only the champions of the few completions that can reach the page.
type prefixScorer struct {
	weight     termWeight
	sums, best prefixScores // of all prefixes, and of one
	bounds     prefixBounds // only if Query.hasManyPrefixes
	documents  []uint32     // in which a completion may be competitive
	// maxUnreadBound is the highest rest bound of the long lists of which only champions have been read.
	maxUnreadBound float64
}

// getMaxScore bounds the score of one prefix.
func (p *prefixScorer) getMaxScore() float64 { return p.weight.title.factor + p.weight.chunk.factor }

// newCompletionList returns the list of Query.completionTerm in s.source, and the step of a combined impact.
func (s *searcher) newCompletionList() (list termList, combinedStep float64) {
	p := &s.prefixes
	titleStep, chunkStep := s.source.segment.GetImpactSteps(&s.saturations)
	list.Postings = &s.postings[s.query.completionTerm]
	list.titleStep, list.chunkStep = boundMargin*titleStep*p.weight.title.factor+minBound, boundMargin*chunkStep+minBound
	return list, s.source.segment.CombineSteps(list.titleStep, list.chunkStep)
}

// scorePrefixes sets s.prefixes.sums for the documents of s.selection. A sum below minScore may be too low or missing.
func (s *searcher) scorePrefixes(minScore float64) error {
	p, q, source := &s.prefixes, s.query, s.source.segment
	minScore -= float64(q.scoredPrefixCount-1)*p.getMaxScore() + roundingSlack
	list, combinedStep := s.newCompletionList()
	for i, prefix := range q.prefixes[:q.scoredPrefixCount] {
		p.best.reset(source.GetDocumentCount())
		scoreCompletion := func() error { return s.scoreCompletion(&list, minScore) }
		if err := s.reader.visitCompletions(source, prefix, int(minScore/combinedStep), list.Postings, scoreCompletion); err != nil {
			return err
		}
		if i == 0 {
			p.sums, p.best = p.best, p.sums
			continue
		}
		for document := range p.best.documents.listDocuments {
			sum, best := p.sums.getScore(document), p.best.scores[document]
			p.sums.setScore(document, termScore{sum.score + float64(q.prefixWeights[i]*best.score), cmp.Or(sum.match, best.match)})
		}
	}
	return nil
}

// scoreCompletion raises s.prefixes.best to the scores of one completion, where they may reach minScore.
func (s *searcher) scoreCompletion(list *termList, minScore float64) error {
	p, source := &s.prefixes, s.source.segment
	raiseScore := func(document uint32, positions []uint32) {
		if !s.isPlausible(document) || p.best.documents.getBit(document) != 0 && p.best.scores[document].score > list.getQuickBound(document) {
			return
		}
		next := p.weight.weighPositions(s.evaluator.loadLayout(source, document), positions)
		if p.best.documents.getBit(document) == 0 || next.score > p.best.scores[document].score {
			p.best.setScore(document, next)
		}
	}
	if list.computeBound(list.MaxImpacts) < minScore {
		return s.lookup.addWork(0)
	}
	clear(list.levelBounds[:])
	readsRest := list.getRestBound() >= minScore
	switch p.documents = p.documents[:0]; {
	case !readsRest:
		if list.GetCount() > longListCount {
			p.maxUnreadBound = max(p.maxUnreadBound, list.getRestBound())
		}
		s.appendCompetitiveChampions(list, minScore)
	case list.Levels == nil || list.computeBound(list.GetLevelImpacts(1)) >= minScore:
		return s.visitSelected(list.Postings, raiseScore)
	default:
		s.appendCompetitiveByLevel(list, minScore)
	}
	s.reader.visitDocuments(source, &list.PositionList, p.documents, raiseScore)
	return s.lookup.addWork(positionsPerSeek * len(p.documents))
}

// appendCompetitiveByLevel appends the documents of s.selection to s.prefixes.documents in which a dense list may reach minScore.
func (s *searcher) appendCompetitiveByLevel(list *termList, minScore float64) {
	w, documentCount := &s.window, uint32(len(s.source.ordinals))
	for first := uint32(0); first < documentCount; first += windowSize {
		count := min(documentCount-first, windowSize)
		marked := documentSet(w.candidates[:(count+63)/64])
		clear(w.sums[:64*len(marked)])
		list.Levels.AddBounds(w.getSums(count), first, list.getLevelBounds())
		segment.MarkSums(marked, w.sums[:], float32(minScore))
		marked.retainAll(s.selection.documents[first/64:][:len(marked)])
		for offset := range marked.listDocuments {
			if s.isPlausible(first + offset) {
				s.prefixes.documents = append(s.prefixes.documents, first+offset)
			}
		}
	}
}

// appendCompetitiveChampions is appendCompetitiveByLevel for the champions of any list.
func (s *searcher) appendCompetitiveChampions(list *termList, minScore float64) {
	p := &s.prefixes
	for first := 0; first < list.Champions.GetCount(); {
		first = s.collectChampions(list, first, 0, minScore)
		for _, next := range s.selectPlausible(s.bounded) {
			if s.selection.documents.getBit(next.document) != 0 {
				p.documents = append(p.documents, next.document)
			}
		}
	}
}

// searchPrefixesAlone offers the documents that have a scored prefix and no scored term. For a lone prefix it guesses
// ever lower last scores of the page, since the higher a guess is, the fewer postings a search above it reads.
func (s *searcher) searchPrefixesAlone() error {
	q, p, bestScore := s.query, &s.prefixes, s.prefixBound
	hasRequiredTerm := slices.ContainsFunc(q.terms, func(term queryTerm) bool { return term.isRequired })
	if q.scoredPrefixCount == 0 || hasRequiredTerm || bestScore < s.collector.threshold {
		return nil
	}
	if s.evaluator.expectsTerm = false; q.hasManyPrefixes() {
		return s.visitSegments(s.searchManyPrefixes)
	}
	for i := range s.plans {
		s.plans[i].maxScore = bestScore
	}
	guess := 0.0
	if len(q.prefixes) == 1 {
		bestScore = s.boundLonePrefix()
		guess = (1 - firstGuessStep) * bestScore
	}
	s.prefixBound = 0
	for maxScore, step := math.Inf(1), firstGuessStep; maxScore > s.collector.threshold; step = min(2*step, maxGuessStep) {
		p.maxUnreadBound = 0
		if err := s.visitSegments(func() error { return s.searchScoreRange(max(guess, s.collector.threshold), maxScore) }); err != nil {
			return err
		}
		// The champions of a long list may fill the page, so one guess is just above its other documents.
		next := (1 - step) * guess
		if aboveUnread := boundMargin * p.maxUnreadBound; aboveUnread < guess {
			next = max(next, aboveUnread)
		}
		if maxScore, guess = guess, next; guess < lastGuessShare*bestScore {
			guess = 0
		}
	}
	return nil
}

// boundLonePrefix sets the maxScore of each plan, and returns the highest.
func (s *searcher) boundLonePrefix() (maxScore float64) {
	prefix := s.query.prefixes[0]
	for i := range s.plans {
		s.segmentPlan = &s.plans[i]
		list, combinedStep := s.newCompletionList()
		var stem segment.Postings
		stem.Reset(s.source.segment, prefix.findStem(s.source.segment))
		completions := s.source.segment.FindCompletions([]byte(prefix.text))
		s.maxScore = max(combinedStep*float64(max(completions.GetMaxCombinedImpact(), 1)), list.computeBound(stem.MaxImpacts))
		maxScore = max(maxScore, s.maxScore)
	}
	s.sortPlans()
	return maxScore
}

// searchTerms offers the competitive documents of s.source that have a scored term.
func (s *searcher) searchTerms() error {
	for !s.isFinished {
		if err := s.takeStep(); err != nil {
			return err
		}
	}
	// Only the first step that proposes a document has a valid bound for it.
	slices.SortStableFunc(s.pending, func(left, right pendingDocument) int { return cmp.Compare(left.document, right.document) })
	s.pending = slices.CompactFunc(s.pending, func(left, right pendingDocument) bool { return left.document == right.document })
	if s.query.hasManyPrefixes() && len(s.pending) > 0 {
		if err := s.boundPrefixes(); err != nil {
			return err
		}
		for i, next := range s.pending {
			s.pending[i].bound -= s.getPrefixSlack(next.document)
		}
	}
	return s.evaluatePending()
}

// searchScoreRange is searchPrefixesAlone for the documents of s.source with a score from minScore to maxScore.
func (s *searcher) searchScoreRange(minScore, maxScore float64) error {
	if s.maxScore < minScore {
		return nil
	}
	sums := &s.prefixes.sums
	s.resetMatches()
	s.selection.reset(s.matches.documents)
	if err := s.scorePrefixes(minScore); err != nil {
		return err
	}
	for document := range sums.documents.listDocuments {
		if score := sums.scores[document].score; score >= minScore && score < maxScore {
			s.pending = append(s.pending, pendingDocument{s.sourceIndex, document, score})
		}
	}
	return s.evaluatePending()
}

// applyMatchSet removes the documents of s.band, which are all in s.source, that a clause with a prefix or conjunctions or
// Query.minWordCount rules out. It sets s.prefixes.sums for the others, unless they are set.
func (s *searcher) applyMatchSet() error {
	maxBound, m := 0.0, &s.matches
	m.documents.resetEmpty(s.source.segment.GetDocumentCount())
	for _, next := range s.band {
		m.documents.addDocument(next.document)
		maxBound = max(maxBound, next.bound+s.getPrefixSlack(next.document))
	}
	if s.prefixBound > 0 {
		s.selection.reset(m.documents)
		if err := s.scorePrefixes(s.collector.threshold - maxBound); err != nil {
			return err
		}
		for _, next := range s.band {
			isMissing := s.query.requiresPrefix && s.prefixes.sums.documents.getBit(next.document) == 0
			if termBound := next.bound + s.getPrefixSlack(next.document); isMissing || termBound+s.prefixes.sums.getScore(next.document).score < s.collector.threshold-roundingSlack {
				m.documents.removeDocument(next.document)
			}
		}
	}
	err := cmp.Or(s.applyClauses(func(c *clause) bool { return !c.isImplied && c.needsMatchSet() }), s.applyMinWordCount())
	s.band = slices.DeleteFunc(s.band, func(next pendingDocument) bool { return m.documents.getBit(next.document) == 0 })
	return err
}

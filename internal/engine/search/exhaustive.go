package search

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
)

// sortPassCount is the number of interleaved passes over a segment in a search by attribute. Attributes
// such as dates often rise with the document number, and in one pass each document would enter the page.
const sortPassCount = 32

// exhaustiveSearcher visits every match. It serves what pruning by score cannot: prefixes, an order
// by attribute, and counts.
type exhaustiveSearcher struct {
	*searcher
	options Options
	matches matchSet
	// page holds the best documents so far and, between truncations, up to as many others.
	page []rankedCandidate
	// cutoff is the last element of page at its latest truncation to options.Limit, or nil.
	cutoff *rankedCandidate
}

// rankedCandidate has a sortKey only if Options.GetSortKey is set.
type rankedCandidate struct {
	candidate
	sortKey []byte
}

var exhaustiveSearcherPool = sync.Pool{New: func() any { return new(exhaustiveSearcher) }}

// runExhaustive calls run with a searcher for l, while the view's segments are readable.
func (l *Lookup) runExhaustive(ctx context.Context, options Options, run func(*exhaustiveSearcher) error) error {
	if err := l.query.checkStatistics(&options.Statistics); err != nil {
		return err
	}
	e := exhaustiveSearcherPool.Get().(*exhaustiveSearcher)
	e.searcher, e.options = searcherPool.Get().(*searcher), options
	e.prepareQuery(ctx, l, &options)
	if err := l.readSegments(func() error { return run(e) }); err != nil {
		return err
	}
	e.release()
	e.matches.cursor.Release()
	e.searcher, e.options, e.page, e.cutoff = nil, Options{}, nil, nil
	exhaustiveSearcherPool.Put(e)
	return nil
}

// CountMatches returns the number of accepted matches. It ignores the page and the order of options.
func (l *Lookup) CountMatches(ctx context.Context, options Options) (count int, err error) {
	options.GetSortKey = nil
	err = l.runExhaustive(ctx, options, func(e *exhaustiveSearcher) error {
		for i := range l.view.segments {
			err := e.visitSegment(i, func(document uint32) error {
				if !e.isAccepted(document) {
					return nil
				}
				isMatch, err := e.matchPhrases(document)
				if isMatch {
					count++
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	return count, err
}

func (l *Lookup) searchExhaustively(ctx context.Context, options Options) (hits []Hit, err error) {
	err = l.runExhaustive(ctx, options, func(e *exhaustiveSearcher) error {
		for i := range l.view.segments {
			if err := e.visitSegment(i, e.offerDocument); err != nil {
				return err
			}
			if err := e.completeCandidates(&l.view.segments[i]); err != nil {
				return err
			}
		}
		for i := range e.page {
			hit := e.buildHit(&e.page[i].candidate)
			hit.SortKey = e.page[i].sortKey
			hits = append(hits, hit)
		}
		return nil
	})
	return hits, err
}

// visitSegment passes the live documents of a segment's match set to visit.
func (e *exhaustiveSearcher) visitSegment(segmentIndex int, visit func(document uint32) error) error {
	// prepareSegment leaves source unset if a required term is absent.
	e.source = nil
	if hasTerms := e.prepareSegment(segmentIndex); e.source == nil || !hasTerms && len(e.query.prefixes.scored) == 0 {
		return nil
	}
	if err := e.matches.compute(e.searcher); err != nil {
		return err
	}
	passCount := 1
	if e.options.GetSortKey != nil {
		passCount = sortPassCount
	}
	for document := range e.matches.documents.listInterleaved(passCount) {
		if !e.source.isLive(document) {
			continue
		}
		if err := cmp.Or(e.ctx.Err(), visit(document)); err != nil {
			return err
		}
	}
	return nil
}

func (e *exhaustiveSearcher) isAccepted(document uint32) bool {
	return e.options.Accept == nil || e.options.Accept(e.source.ordinals[document], e.source.segment.GetTextTimestamp(int(document)))
}

func (e *exhaustiveSearcher) offerDocument(document uint32) error {
	next := rankedCandidate{candidate: candidate{source: e.source, document: document}}
	if e.options.GetSortKey != nil {
		next.sortKey = e.options.GetSortKey(e.source.ordinals[document])
	} else if e.cutoff != nil && len(e.probeOrder) > 0 && e.computeBound(document) < e.cutoff.score*(1-boundTolerance) {
		return nil
	} else if len(e.probeOrder) > 0 {
		next.score = e.computeFullScore(e.startEvaluation(document))
	} else {
		next.score = e.computePrefixScore(document)
	}
	if e.cutoff != nil && e.compareRanks(&next, e.cutoff) > 0 || e.isOnEarlierPage(&next) || !e.isAccepted(document) {
		return nil
	}
	if isMatch, err := e.matchPhrases(document); !isMatch {
		return err
	}
	next.sortKey = bytes.Clone(next.sortKey)
	if e.page = append(e.page, next); len(e.page) >= 2*e.options.Limit {
		e.truncatePage()
	}
	return nil
}

func (e *exhaustiveSearcher) compareRanks(left, right *rankedCandidate) int {
	if e.options.GetSortKey == nil {
		return compareCandidates(&left.candidate, &right.candidate)
	}
	if order := bytes.Compare(left.sortKey, right.sortKey); order != 0 {
		return order
	}
	return bytes.Compare(left.getID(), right.getID())
}

func (e *exhaustiveSearcher) isOnEarlierPage(next *rankedCandidate) bool {
	after := e.options.After
	if after == nil {
		return false
	}
	order := cmp.Compare(after.Score, next.score)
	if e.options.GetSortKey != nil {
		order = bytes.Compare(next.sortKey, after.SortKey)
	}
	return order < 0 || order == 0 && string(next.getID()) <= after.ID
}

func (e *exhaustiveSearcher) truncatePage() {
	slices.SortFunc(e.page, func(left, right rankedCandidate) int { return e.compareRanks(&left, &right) })
	if limit := e.options.Limit; len(e.page) >= limit {
		e.page, e.cutoff = e.page[:limit], new(e.page[limit-1])
	}
}

// completeCandidates sorts the page, and sets the score and the match of its documents in source, the
// segment that was visited last.
func (e *exhaustiveSearcher) completeCandidates(source *snapshot) error {
	if !slices.ContainsFunc(e.page, func(c rankedCandidate) bool { return c.source == source }) {
		return nil
	}
	e.truncatePage()
	for i := range e.page {
		next := &e.page[i]
		if next.source != source {
			continue
		}
		evaluated := e.startEvaluation(next.document)
		if err := e.evaluator.selectPhraseMatches(); err != nil {
			return err
		}
		next.score = e.computeFullScore(evaluated)
		e.evaluator.locateMatch(evaluated)
		if next.match = evaluated.match; !next.match.isFound {
			next.match = e.locatePrefix(next.document)
		}
	}
	return nil
}

func (e *exhaustiveSearcher) computePrefixScore(document uint32) float64 {
	if len(e.matches.prefixMatches) == 0 {
		return 0
	}
	match := e.matches.prefixMatches[document]
	return float64(e.query.scheme.Scorer.TitleBoost*float64(match.titleCount)) + float64(match.bodyCount)
}

// startEvaluation makes a document of the current segment the evaluator's whole batch.
func (e *exhaustiveSearcher) startEvaluation(document uint32) *evaluation {
	e.evaluator.startBatch([]pendingDocument{{sourceIndex: e.sourceIndex, document: document, bound: math.Inf(1)}})
	return e.evaluator.remaining[0]
}

// matchPhrases reports whether document contains every required phrase and no excluded one.
func (e *exhaustiveSearcher) matchPhrases(document uint32) (isMatch bool, err error) {
	if len(e.query.phrases)+len(e.query.exclusions) == 0 {
		return true, nil
	}
	e.startEvaluation(document)
	err = e.evaluator.selectPhraseMatches()
	return err == nil && len(e.evaluator.remaining) > 0, err
}

// computeBound bounds computeFullScore without reading positions.
func (e *exhaustiveSearcher) computeBound(document uint32) float64 {
	bound := e.computePrefixScore(document)
	for _, term := range e.probeOrder {
		if term.cursor.Seek(document) == document {
			posting := term.cursor.GetPosting()
			titleLength, maxChunkLength := e.source.segment.GetLengths(document)
			bound += term.computeTitleWeight(posting, titleLength) + term.computeChunkBound(posting, maxChunkLength)
		}
	}
	return bound
}

func (e *exhaustiveSearcher) computeFullScore(evaluated *evaluation) float64 {
	e.evaluator.addAllTerms(0)
	return evaluated.score + e.computePrefixScore(evaluated.document)
}

// locatePrefix returns an occurrence of a scored prefix in the body, if there is one.
func (e *exhaustiveSearcher) locatePrefix(document uint32) bodyMatch {
	if len(e.matches.prefixMatches) == 0 || e.matches.prefixMatches[document].bodyCount == 0 {
		return bodyMatch{}
	}
	cursor, layout := &e.matches.cursor, e.evaluator.loadLayout(&candidate{source: e.source, document: document})
	cursor.Reset(e.source.segment, e.matches.prefixMatches[document].bodyTerm)
	cursor.Seek(document)
	positions := cursor.GetPositions()
	return bodyMatch{true, layout.ComputeChunkFrequencies(positions)[0].Chunk, positions.Get(positions.FindIndex(0, layout.BodyStart))}
}

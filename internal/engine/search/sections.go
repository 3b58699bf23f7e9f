package search

import (
	"cmp"
	"context"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// The documents in which the user may read a section take a pass of their own, in analysis.CompleteNamespace. All others take the usual pass,
// whose terms no section has. If a document also has unreadable sections, its postings still bound its score, and removeHidden
// keeps their positions from every decision.

// Sections tells a search which sections its user may read.
type Sections struct {
	// GetReadable returns those of a document, or document.AllSections if it has sections and all are readable.
	GetReadable func(Ordinal) document.SectionSet
	// RetainReadable, which only FindMatches needs, leaves the documents with a readable section among many ordinals.
	RetainReadable func(*bitset.BitSet) error
	// MayBePartial is false if no document has both readable and unreadable sections.
	MayBePartial bool
	// AreRare only orders the passes.
	AreRare bool
}

// sectionSearch is the state of a Lookup with Sections.
type sectionSearch struct {
	Sections
	plainQuery, completeQuery *queryplan.Plan
	// recent has results of GetReadable, by the low bits of their ordinals. The evaluator asks for each term of a document.
	recent [8 * maxBatchSize]readableSections
	// undecided, unless nil, has the ordinals of the only documents that a pass must decide on.
	undecided *bitset.BitSet
	// These are buffers.
	layout   segment.Layout
	pending  []pendingDocument
	ordinals []Ordinal
	partial  documentSet
}

type readableSections struct {
	ordinal  Ordinal
	isSet    bool
	sections document.SectionSet
}

func (s *sectionSearch) getReadable(ordinal Ordinal) document.SectionSet {
	entry := &s.recent[int(ordinal)%len(s.recent)]
	if !entry.isSet || entry.ordinal != ordinal {
		*entry = readableSections{ordinal, true, s.GetReadable(ordinal)}
	}
	return entry.sections
}

// SetSections lets Search, FindMatches and CountCandidates match the readable sections. Without it they match none.
func (l *Lookup) SetSections(sections Sections) {
	if !canSpanSections(l.query) {
		l.sections = &sectionSearch{Sections: sections, plainQuery: l.query, completeQuery: buildCompletePlan(l.query, sections.MayBePartial)}
	}
}

// canSpanSections reports whether a phrase of q has more removed words in a row than separate two sections. Matching it would measure the unreadable one between two others.
func canSpanSections(q *queryplan.Plan) bool { return hasLongGap(q.Clauses) || hasLongGap(q.Words) }

func hasLongGap(clauses []queryplan.Clause) bool {
	isLong := func(s queryplan.Sequence) bool {
		var previous uint32
		for _, token := range s.Tokens {
			if token.Offset-previous > segment.MinSectionGap {
				return true
			}
			previous = token.Offset
		}
		return s.LastOffset-previous > segment.MinSectionGap
	}
	return slices.ContainsFunc(clauses, func(c queryplan.Clause) bool {
		return slices.ContainsFunc(c.Alternatives, isLong) || slices.ContainsFunc(c.Conjunctions, hasLongGap)
	})
}

func qualifyPrefix(namespace analysis.Namespace, prefix queryplan.Prefix) queryplan.Prefix {
	return queryplan.Prefix{Text: namespace.FormatTerm(prefix.Text), Stem: namespace.FormatTerm(prefix.Stem)}
}

// buildCompletePlan returns q for analysis.CompleteNamespace. Its terms keep their indexes, and so their statistics.
func buildCompletePlan(q *queryplan.Plan, mayBePartial bool) *queryplan.Plan {
	complete, byteCount := *q, 0
	complete.Terms, complete.Prefixes, complete.Boosts.Pairs = slices.Clone(q.Terms), slices.Clone(q.Prefixes), slices.Clone(q.Boosts.Pairs)
	for _, term := range q.Terms {
		byteCount += len(analysis.CompleteNamespace) + len(term.Text)
	}
	texts := make([]byte, 0, byteCount)
	for i, term := range q.Terms {
		if start := len(texts); len(term.Text) > 0 {
			texts = analysis.CompleteNamespace.AppendTerm(texts, term.Text)
			complete.Terms[i].Text = texts[start:]
		}
	}
	for i, prefix := range q.Prefixes {
		complete.Prefixes[i] = qualifyPrefix(analysis.CompleteNamespace, prefix)
	}
	for i, pair := range q.Boosts.Pairs {
		complete.Boosts.Pairs[i].MaxDistance = min(pair.MaxDistance, segment.MinSectionGap)
	}
	if mayBePartial {
		// Postings alone would decide on the excluded terms, which the clauses have too, and on the implied clauses.
		complete.ExcludedTerms, complete.Clauses = nil, slices.Clone(q.Clauses)
		for i := range complete.Clauses {
			complete.Clauses[i].IsImplied = false
		}
	}
	return &complete
}

// getPlainPrefix returns an element of the query's prefixes without l.namespace.
func (l *Lookup) getPlainPrefix(index int) queryplan.Prefix {
	if l.sections != nil {
		return l.sections.plainQuery.Prefixes[index]
	}
	return l.query.Prefixes[index]
}

// hasReadableSection reports whether a document belongs to the pass in analysis.CompleteNamespace.
func (s *sectionSearch) hasReadableSection(ordinal Ordinal) bool {
	return s.getReadable(ordinal) != 0
}

// enterNamespace selects the plan of namespace, and returns options that accept only the documents of its pass. The caller must return to analysis.PlainNamespace.
func (l *Lookup) enterNamespace(namespace analysis.Namespace, options Options) Options {
	s, isComplete := l.sections, namespace == analysis.CompleteNamespace
	if l.query, l.namespace, l.hidesSections = s.plainQuery, namespace, isComplete && s.MayBePartial; isComplete {
		l.query = s.completeQuery
	}
	return rejectOrdinals(options, func(ordinal Ordinal) bool { return s.hasReadableSection(ordinal) != isComplete })
}

// searchWithSections merges the pages of both passes.
func (l *Lookup) searchWithSections(ctx context.Context, options Options) ([]Hit, error) {
	if options.FillPage != nil {
		return l.fillPageWithSections(ctx, options)
	}
	first, second := analysis.CompleteNamespace, analysis.PlainNamespace
	if l.sections.AreRare {
		first, second = second, first
	}
	defer l.enterNamespace(analysis.PlainNamespace, Options{})
	hits, err := l.searchNamespace(ctx, l.enterNamespace(first, options))
	if options = l.enterNamespace(second, options); err != nil {
		return nil, err
	} else if len(hits) > 0 && len(hits) == options.Limit {
		options.MinScore = max(options.MinScore, hits[len(hits)-1].Score)
	}
	others, err := l.searchNamespace(ctx, options)
	return mergeHits(hits, others, options.Limit), err
}

// fillPageWithSections fills the page once, and then scores the hits with readable sections again.
func (l *Lookup) fillPageWithSections(ctx context.Context, options Options) ([]Hit, error) {
	hits, err := l.searchNamespace(ctx, options)
	indexes := map[Ordinal]int{}
	for i, hit := range hits {
		if l.sections.hasReadableSection(hit.Ordinal) {
			indexes[hit.Ordinal] = i
		}
	}
	if err != nil || len(indexes) == 0 {
		return hits, err
	}
	defer l.enterNamespace(analysis.PlainNamespace, Options{})
	options.FillPage = func(page Page) error {
		for ordinal, i := range indexes {
			page.OfferDocument(hits[i].SortKey, ordinal)
		}
		return nil
	}
	scored, err := l.searchNamespace(ctx, l.enterNamespace(analysis.CompleteNamespace, options))
	for _, hit := range scored {
		hits[indexes[hit.Ordinal]] = hit
	}
	return hits, err
}

func hasExclusion(clauses []queryplan.Clause) bool {
	return slices.ContainsFunc(clauses, func(c queryplan.Clause) bool {
		return c.IsExcluded || slices.ContainsFunc(c.Conjunctions, hasExclusion)
	})
}

// findMatchesWithSections is FindMatches. It finds the matches without sections, and then the documents for which those change the result.
func (l *Lookup) findMatchesWithSections(ctx context.Context, options Options, acceptsEach bool, ordinals *bitset.BitSet) error {
	defer l.enterNamespace(analysis.PlainNamespace, Options{})
	plainOptions, findChanged := options, l.findAddedMatches
	if hasExclusion(l.query.Clauses) || hasExclusion(l.query.Words) {
		plainOptions, findChanged = l.enterNamespace(analysis.PlainNamespace, options), l.findChangedMatches
	}
	if err := l.findNamespaceMatches(ctx, plainOptions, acceptsEach, ordinals); err != nil {
		return err
	}
	var changed bitset.BitSet
	err := findChanged(ctx, l.enterNamespace(analysis.CompleteNamespace, options), acceptsEach, ordinals, &changed)
	ordinals.InPlaceSymmetricDifference(&changed)
	return err
}

// findChangedMatches sets changed to the documents with readable sections on which the current pass disagrees with plainMatches.
func (l *Lookup) findChangedMatches(ctx context.Context, options Options, acceptsEach bool, plainMatches, changed *bitset.BitSet) error {
	if err := l.findNamespaceMatches(ctx, options, acceptsEach, changed); err != nil {
		return err
	}
	changed.InPlaceSymmetricDifference(plainMatches)
	return l.sections.RetainReadable(changed)
}

// findAddedMatches is findChangedMatches for a query without exclusions. It reads positions only where all sections together add a match.
func (l *Lookup) findAddedMatches(ctx context.Context, options Options, acceptsEach bool, plainMatches, added *bitset.BitSet) error {
	s := l.sections
	l.hidesSections = false
	if err := l.findNamespaceMatches(ctx, rejectOrdinals(options, func(ordinal Ordinal) bool { return plainMatches.Test(uint(ordinal)) }), acceptsEach, added); err != nil {
		return err
	}
	added.InPlaceDifference(plainMatches)
	if err := s.RetainReadable(added); err != nil || !s.MayBePartial || added.None() {
		return err
	}
	var verified bitset.BitSet
	l.hidesSections, s.undecided = true, added
	err := l.findNamespaceMatches(ctx, rejectOrdinals(options, func(ordinal Ordinal) bool { return !added.Test(uint(ordinal)) }), false, &verified)
	s.undecided = nil
	added.InPlaceIntersection(&verified)
	return err
}

// removeHidden removes those of a document's increasing positions that are in an unreadable section.
func (l *Lookup) removeHidden(source *snapshot, number uint32, positions []uint32) []uint32 {
	if !l.hidesSections || len(positions) == 0 {
		return positions
	}
	return l.sections.retainReadable(source, number, positions)
}

func (s *sectionSearch) retainReadable(source *snapshot, number uint32, positions []uint32) []uint32 {
	readable := s.getReadable(source.ordinals[number])
	if readable == document.AllSections {
		return positions
	}
	s.layout.Reset(source.segment, number)
	return s.layout.RetainSections(positions, readable)
}

// prefetchSections loads what removeHidden reads of documents into the CPU cache.
func (s *matcher) prefetchSections(documents []pendingDocument) {
	sections, view := s.lookup.sections, s.lookup.view
	sections.ordinals = sections.ordinals[:0]
	for _, next := range documents {
		sections.ordinals = append(sections.ordinals, view.segments[next.sourceIndex].ordinals[next.document])
	}
	if prefetch := s.filter.options.Prefetch; prefetch != nil {
		prefetch(sections.ordinals)
	}
	for _, addToPrefetcher := range [...]func(*segment.Prefetcher, *segment.Segment, uint32){(*segment.Prefetcher).AddRecordOffset, (*segment.Prefetcher).AddRecord} {
		for _, next := range documents {
			addToPrefetcher(&s.reader.prefetcher, view.sources[next.sourceIndex], next.document)
		}
		s.reader.prefetcher.LoadAll()
	}
}

// removePartial removes the documents of s.source with both readable and unreadable sections from documents, and passes them to visit in batches.
func (s *matcher) removePartial(documents documentSet, visit func(partial []uint32)) error {
	sections := s.lookup.sections
	sections.pending = sections.pending[:0]
	for number := range documents.ListBits {
		if sections.undecided == nil || sections.undecided.Test(uint(s.source.ordinals[number])) {
			sections.pending = append(sections.pending, pendingDocument{sourceIndex: s.sourceIndex, document: number})
		}
	}
	for batch := range slices.Chunk(sections.pending, maxBatchSize) {
		partial := make([]uint32, 0, maxBatchSize)
		s.prefetchSections(batch)
		for i, next := range batch {
			if readable := sections.getReadable(sections.ordinals[i]); readable != 0 && readable != document.AllSections {
				partial = append(partial, next.document)
				documents.RemoveBit(next.document)
			}
		}
		if visit(partial); s.lookup.AddWork(positionsPerSeek*len(batch)) != nil {
			break
		}
	}
	return s.lookup.CheckpointError
}

// removeHiddenMatches removes those of documents, which all have a term, that have it only in unreadable sections.
func (s *matcher) removeHiddenMatches(documents documentSet, postings *segment.Postings) error {
	if !s.lookup.hidesSections {
		return nil
	}
	addIfReadable := func(number uint32, positions []uint32) {
		if len(s.lookup.removeHidden(s.source, number, positions)) > 0 {
			documents.AddBit(number)
		}
	}
	return s.removePartial(documents, func(partial []uint32) {
		s.reader.visitDocuments(s.source.segment, &postings.PositionList, partial, addIfReadable)
	})
}

// removeHiddenCompletions is removeHiddenMatches for the documents that have a completion of alternative, which is only a prefix.
func (s *matcher) removeHiddenCompletions(documents documentSet, alternative *queryplan.Sequence) error {
	if !s.lookup.hidesSections {
		return nil
	}
	all := &s.lookup.sections.partial
	all.ResetEmpty(len(s.source.ordinals))
	err := s.removePartial(documents, func(partial []uint32) {
		for _, number := range partial {
			all.AddBit(number)
		}
	})
	return cmp.Or(err, s.visitCompleted(alternative, *all, func(number, _ uint32) { documents.AddBit(number) }))
}

// listNamespaces returns those in which l may find a word.
func (l *Lookup) listNamespaces() []analysis.Namespace {
	namespaces := []analysis.Namespace{analysis.PlainNamespace, analysis.CompleteNamespace}
	if l.sections == nil {
		return namespaces[:1]
	}
	return namespaces
}

// isPositionHidden reports whether a position of a document is in an unreadable section. It requires SetSections.
func (l *Lookup) isPositionHidden(source *snapshot, number, position uint32) bool {
	return len(l.sections.retainReadable(source, number, []uint32{position})) == 0
}

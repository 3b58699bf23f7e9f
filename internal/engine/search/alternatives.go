package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// A word or phrase with other spellings is a clause with several alternatives, so the query as a whole requires none of their
// terms. But a segment seldom has the terms of more than one. Its plan then requires that one, and if it has the terms of a
// few, each may get a plan of its own.

const (
	// maxBranchCount is the highest number of plans for one segment.
	maxBranchCount = 8
	// maxPlanPhraseCount bounds the phrases by which a plan may choose to find its documents.
	maxPlanPhraseCount = 32
	// With more than maxRequiringListCount lists, finding those that a clause requires costs more than it saves.
	maxRequiringListCount = 200
	// Only the last maxFilteredPartCount parts of an identifier are in its filters.
	maxFilteredPartCount = 4
	// Testing positionsPerProposal positions for a phrase costs as much as proposing a document for one.
	positionsPerProposal = 8
)

// clauseFilter is sequences of which every match of a clause has one. Only their terms and the offsets of their tokens count.
type clauseFilter struct {
	sequences []*queryplan.Sequence
	// isSelective means that the sequences all have a token, and are not the words of the operator "or".
	isSelective bool
}

// setClauseFilters sets s.clauseFilters for the clauses that need more than a required or any scored term.
func (s *planner) setClauseFilters() {
	for i := range s.query.Clauses {
		c := &s.query.Clauses[i]
		if c.IsExcluded || c.IsImplied || len(c.Conjunctions) > 0 {
			continue
		}
		filter, wordCount := clauseFilter{isSelective: true}, 0
		for j := range c.Alternatives {
			alternative := &c.Alternatives[j]
			if filter.addAlternative(alternative); !alternative.IsPhrase() {
				wordCount++
			}
			filter.isSelective = filter.isSelective && len(alternative.Tokens) > 0
		}
		filter.isSelective = filter.isSelective && wordCount < min(len(c.Alternatives), 2)
		s.clauseFilters = append(s.clauseFilters, filter)
	}
}

// addAlternative turns parts into tokens: either two of them are in one token, which then has their pair, or each is a token of its own.
func (f *clauseFilter) addAlternative(alternative *queryplan.Sequence) {
	parts := alternative.Parts[max(len(alternative.Parts)-maxFilteredPartCount, 0):]
	if len(parts) < 2 || alternative.HasPrefix() || slices.ContainsFunc(parts, func(part queryplan.Part) bool { return part.Term == queryplan.NoTerm }) {
		f.sequences = append(f.sequences, alternative)
		return
	}
	shift := uint32(len(parts) - 1)
	separate := &queryplan.Sequence{Parts: alternative.Parts, Prefix: queryplan.NoPrefix, LastOffset: shift + alternative.LastOffset}
	for i, part := range parts[1:] {
		if separate.Tokens = append(separate.Tokens, queryplan.Token{Term: parts[i].Term, Offset: uint32(i)}); part.Pair != queryplan.NoTerm {
			f.sequences = append(f.sequences, &queryplan.Sequence{Tokens: []queryplan.Token{{Term: part.Pair}}, Parts: alternative.Parts, Prefix: queryplan.NoPrefix})
		}
	}
	for _, token := range alternative.Tokens {
		separate.Tokens = append(separate.Tokens, queryplan.Token{Term: token.Term, Offset: shift + token.Offset})
	}
	// The words as they were typed are usually these tokens.
	if first := slices.IndexFunc(f.sequences[:min(len(f.sequences), maxBranchCount)], func(other *queryplan.Sequence) bool {
		return slices.Equal(other.Tokens, separate.Tokens) && len(other.Parts) == 0 && len(parts) == len(alternative.Parts)
	}); first >= 0 {
		f.sequences = slices.Delete(f.sequences, first, first+1)
	}
	f.sequences = append(f.sequences, separate)
}

// estimateDrivingCost returns the cost of proposing the documents with sequence, in positions. It is 0 if the segment lacks one of its terms.
func estimateDrivingCost(sequence *queryplan.Sequence, postings []segment.Postings) int {
	count := math.MaxInt32 // of a prefix by itself
	for term := range sequence.ListTerms {
		count = min(count, postings[term].GetCount())
	}
	if len(sequence.Tokens) > 1 {
		return (count + positionsPerProposal - 1) / positionsPerProposal
	}
	return count
}

// estimateDrivingCost returns the cost of proposing the documents of p, if nothing prunes them.
func (p *segmentPlan) estimateDrivingCost() (cost int) {
	for _, list := range p.lists {
		cost += list.GetCount()
	}
	if p.isConjunctive() {
		cost = p.lists[0].GetCount()
	}
	for _, phrase := range p.phrases {
		cost = min(cost, estimateDrivingCost(phrase, p.postings))
	}
	return cost
}

// requireCommonTerms restricts p to the documents that have the terms which all of sequences have, and the only one if it is a phrase.
func (p *segmentPlan) requireCommonTerms(sequences ...*queryplan.Sequence) {
	for term := range sequences[0].ListTerms {
		lacksTerm := func(other *queryplan.Sequence) bool { return !hasTerm(other, term) }
		if len(p.lists) <= maxRequiringListCount && !slices.ContainsFunc(sequences[1:], lacksTerm) {
			for _, list := range p.lists {
				list.isRequired = list.isRequired || list.term.index == term
			}
		}
	}
	if len(sequences) == 1 && len(sequences[0].Tokens) > 1 && len(p.phrases) < maxPlanPhraseCount {
		p.phrases = append(slices.Clip(p.phrases), sequences[0])
	}
}

func hasTerm(sequence *queryplan.Sequence, term int) bool {
	for other := range sequence.ListTerms {
		if other == term {
			return true
		}
	}
	return false
}

func hasToken(sequence *queryplan.Sequence, term int) bool {
	return slices.ContainsFunc(sequence.Tokens, func(token queryplan.Token) bool { return token.Term == term })
}

// findRequiredPhrase returns a phrase with term that every match of p contains, or nil.
func (p *segmentPlan) findRequiredPhrase(term int) *queryplan.Sequence {
	for _, phrase := range p.phrases {
		if hasToken(phrase, term) {
			return phrase
		}
	}
	return nil
}

// addPlans appends plans that together cover the matches of plan to s.plans.
func (s *planner) addPlans(plan segmentPlan) {
	branches, branchesCost := make([]*queryplan.Sequence, 0, maxBranchCount), math.MaxInt
	for _, filter := range s.clauseFilters {
		possible, cost := make([]*queryplan.Sequence, 0, maxBranchCount), 0
		for _, sequence := range filter.sequences {
			if sequenceCost := estimateDrivingCost(sequence, plan.postings); sequenceCost > 0 {
				possible, cost = append(possible, sequence), cost+sequenceCost
			}
		}
		if len(possible) == 0 {
			return
		} else if len(possible) > maxBranchCount {
			continue
		}
		if plan.requireCommonTerms(possible...); len(possible) > 1 && cost < branchesCost {
			branches, branchesCost = append(branches[:0], possible...), cost
		}
	}
	if plan.sortLists(); len(branches) == 0 || branchesCost > plan.estimateDrivingCost()*3/4 {
		s.plans = append(s.plans, plan)
		return
	}
	for _, sequence := range branches {
		branch := s.copyPlan(plan)
		branch.requireCommonTerms(sequence)
		branch.sortLists()
		s.plans = append(s.plans, branch)
	}
}

// copyPlan returns plan with lists of its own.
func (s *planner) copyPlan(plan segmentPlan) segmentPlan {
	start := len(s.listPointers)
	for _, list := range plan.lists {
		s.branchLists = append(s.branchLists, *list)
		s.listPointers = append(s.listPointers, &s.branchLists[len(s.branchLists)-1])
	}
	plan.lists = s.listPointers[start:]
	return plan
}

// sortLists gives p.lists their order.
func (p *segmentPlan) sortLists() {
	getOrder := func(list *termList) int {
		if list.isRequired {
			return list.GetCount() - math.MaxUint32
		}
		return list.GetCount()
	}
	slices.SortFunc(p.lists, func(left, right *termList) int { return cmp.Compare(getOrder(left), getOrder(right)) })
}

// selectByFilter removes most documents from band that have none of the sequences of a selective filter.
func (s *matcher) selectByFilter(band []pendingDocument, filter clauseFilter) []pendingDocument {
	if len(filter.sequences) == 1 {
		return s.selectByPhrase(band, filter.sequences[0])
	}
	s.isSelected = resetSlice(s.isSelected, len(band))
	for _, sequence := range filter.sequences {
		s.undecided = s.undecided[:0]
		for index, next := range band {
			if !s.isSelected[index] && estimateDrivingCost(sequence, s.lookup.getPostings(int(next.sourceIndex))) > 0 {
				// The bound carries the index through selectByPhrase.
				s.undecided = append(s.undecided, pendingDocument{next.sourceIndex, next.document, float64(index)})
			}
		}
		for _, next := range s.selectByPhrase(s.undecided, sequence) {
			s.isSelected[int(next.bound)] = true
		}
	}
	kept := band[:0]
	for index, next := range band {
		if s.isSelected[index] {
			kept = append(kept, next)
		}
	}
	return kept
}

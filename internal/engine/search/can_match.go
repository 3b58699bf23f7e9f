package search

// CanMatch returns false only if no document matches q among those that statistics count.
func (q *Query) CanMatch(statistics Statistics) bool {
	hasAnyTerm := len(q.prefixes.scored) > 0
	for i, term := range q.terms[:q.scoredCount] {
		isPresent := statistics.TitleFrequencies[i]+statistics.ChunkFrequencies[i] > 0
		if term.isRequired && !isPresent {
			return false
		}
		hasAnyTerm = hasAnyTerm || isPresent
	}
	return hasAnyTerm
}

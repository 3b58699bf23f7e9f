package analysis

// formBigrams replaces each run of CJK characters by its overlapping pairs. A run continues across tokens that touch
// in the text, because UAX #29 makes a token of each Han or hiragana character. A run of one character stays a
// token, and so does each part of a token that is not CJK.
func formBigrams(p *pipeline) {
	var run characterRun
	for _, t := range p.takeTokensWithoutVariants() {
		if t.combinedClasses&classCJK == 0 {
			run.finishRun(p)
			p.tokens = append(p.tokens, t)
			continue
		}
		if t.start != run.last.end {
			run.finishRun(p)
		}
		term := p.getTerm(t)
		for start := 0; start < len(term); {
			size, classes := measureCharacter(term[start:])
			if classes&classCJK != 0 {
				run.addCharacter(p, p.sliceToken(t, start, start+size, classes))
			} else {
				run.finishRun(p)
				size, classes = measureNonCJKPrefix(term[start:])
				if classes&classAlphanumeric != 0 {
					p.tokens = append(p.tokens, p.sliceToken(t, start, start+size, classes))
				}
			}
			start += size
		}
	}
	run.finishRun(p)
}

// measureNonCJKPrefix returns the byte count and the combined classes of the runes before the first CJK rune of term.
func measureNonCJKPrefix(term []byte) (end int, classes runeClass) {
	for end < len(term) {
		class, size := decodeRuneClass(term[end:])
		if class&classCJK != 0 {
			break
		}
		classes |= class
		end += size
	}
	return end, classes
}

// characterRun is a run of adjacent CJK characters whose pairs have been added to the pipeline.
type characterRun struct {
	characterCount int
	last           pendingToken
}

func (r *characterRun) addCharacter(p *pipeline, next pendingToken) {
	if r.characterCount > 0 {
		pair := r.last
		pair.termEnd, pair.end, pair.combinedClasses = next.termEnd, next.end, r.last.combinedClasses|next.combinedClasses
		p.tokens = append(p.tokens, pair)
		if r.last.termEnd != next.termStart {
			termStart := len(p.termBytes)
			p.copyTermPrefix(r.last, len(p.getTerm(r.last)))
			p.copyTermPrefix(next, len(p.getTerm(next)))
			p.replaceTerm(&p.tokens[len(p.tokens)-1], termStart)
		}
	}
	r.characterCount++
	r.last = next
}

func (r *characterRun) finishRun(p *pipeline) {
	if r.characterCount == 1 {
		p.tokens = append(p.tokens, r.last)
	}
	r.characterCount = 0
}

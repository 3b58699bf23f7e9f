package segment

import (
	"slices"
	"sort"
	"unicode"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const (
	maxEditCount = 2
	// runePageMask selects the 256 code points around a letter, which hold the usual letters of its alphabet.
	runePageMask = 0xff
	noRune       = -1
	// lookaheadRuneCount runes of a seek's target skip nearly all terms that a whole match would.
	lookaheadRuneCount = 3
)

// editState is the state of an EditMatcher after a prefix of a term. Bit i of reached[k] means that k edits turn the
// first i runes of the word into that prefix. swapping[k] has the bits that the second rune of a transposition will set.
type editState struct{ reached, swapping [maxEditCount + 1]uint64 }

// EditMatcher finds the terms that a few insertions, deletions, substitutions or transpositions of letters make of a word.
// It runs the word's Levenshtein automaton over a dictionary, and skips every range that the automaton rejects.
// It is not safe for concurrent use.
type EditMatcher struct {
	editCount int
	isPrefix  bool
	// letters are the word's distinct runes in increasing order. Bit i+1 of a letter's mask means that it is rune i.
	letters  []rune
	masks    []uint64
	finalBit uint64
	// An edit adds only the letters and marks in addedRanges, which is sorted by its first runes, and covers letters.
	addedRanges []runeRange

	// states[i] is the state after path[:i], for each rune boundary i.
	path   []byte
	states []editState
	terms  termIterator
}

// runeRange is inclusive.
type runeRange struct{ first, last rune }

// NewEditMatcher takes a word of at most 62 runes, and 1 or 2 as editCount. If isPrefix, it matches the starts of terms.
// An edit adds a letter from the blocks of 256 code points that word spans or from its scripts, or a combining accent.
func NewEditMatcher(word string, editCount int, isPrefix bool) *EditMatcher {
	runes := []rune(word)
	m := &EditMatcher{editCount: editCount, isPrefix: isPrefix, letters: slices.Compact(slices.Sorted(slices.Values(runes))), finalBit: 1 << len(runes)}
	m.addedRanges = []runeRange{{m.letters[0] &^ runePageMask, m.letters[len(m.letters)-1] | runePageMask}}
	m.masks, m.states = make([]uint64, len(m.letters)), make([]editState, len(word)+utf8.UTFMax*(editCount+1))
	for i, r := range runes {
		m.masks[slices.Index(m.letters, r)] |= 2 << i
	}
	for k := range editCount + 1 {
		m.states[0].reached[k] = 2<<k - 1
	}
	m.addScriptRanges()
	return m
}

func (m *EditMatcher) addScriptRanges() {
	var scripts []*unicode.RangeTable
	for _, letter := range m.letters {
		if unicode.In(letter, scripts...) || !unicode.IsLetter(letter) || unicode.Is(unicode.Common, letter) {
			continue
		}
		for _, script := range unicode.Scripts {
			if unicode.Is(script, letter) {
				scripts = append(scripts, script)
			}
		}
	}
	m.addedRanges = append(m.addedRanges, combiningAccents)
	for _, script := range scripts {
		for _, next := range script.R16 {
			m.addRange(rune(next.Lo), rune(next.Hi), rune(next.Stride))
		}
		for _, next := range script.R32 {
			m.addRange(rune(next.Lo), rune(next.Hi), rune(next.Stride))
		}
	}
	slices.SortFunc(m.addedRanges, func(left, right runeRange) int { return int(left.first - right.first) })
}

var combiningAccents = runeRange{0x300, 0x36f}

func (m *EditMatcher) addRange(first, last, stride rune) {
	if stride == 1 {
		m.addedRanges = append(m.addedRanges, runeRange{first, last})
	}
	for r := first; r <= last && stride > 1; r += stride {
		m.addedRanges = append(m.addedRanges, runeRange{r, r})
	}
}

// findAddedRune returns the first rune of m.addedRanges from r on, or noRune.
func (m *EditMatcher) findAddedRune(r rune) rune {
	for _, added := range m.addedRanges {
		if r <= added.last {
			return max(r, added.first)
		}
	}
	return noRune
}

func (m *EditMatcher) canAddLetter(r rune) bool {
	return m.findAddedRune(r) == r && (unicode.IsLetter(r) || r > runePageMask && unicode.IsMark(r))
}

// computeNextState sets next to the state after r, and reports whether any term can continue so.
func (m *EditMatcher) computeNextState(next, state *editState, r rune) bool {
	var mask uint64
	if index := slices.Index(m.letters, r); index >= 0 {
		mask = m.masks[index]
	} else if !m.canAddLetter(r) {
		return false
	}
	next.reached[0] = state.reached[0] << 1 & mask
	for k := 1; k <= m.editCount; k++ {
		fewer := state.reached[k-1]
		next.reached[k] = (state.reached[k]<<1&mask | state.swapping[k]&(mask<<1) | fewer | fewer<<1 | next.reached[k-1]<<1) & (2*m.finalBit - 1)
		next.swapping[k] = fewer << 2 & mask
	}
	return next.reached[m.editCount] != 0
}

// findNextRune returns a rune above r, below which state accepts none, or noRune.
func (m *EditMatcher) findNextRune(state *editState, r rune) rune {
	if hasEditLeft := state.reached[m.editCount-1] != 0; hasEditLeft {
		return m.findAddedRune(max(r+1, min(m.letters[0], 'A')))
	}
	for i, letter := range m.letters {
		if letter > r && state.reached[m.editCount]<<1&m.masks[i]|state.swapping[m.editCount]&(m.masks[i]<<1) != 0 {
			return letter
		}
	}
	return noRune
}

func (m *EditMatcher) isAccepted(state *editState) bool {
	return state.reached[m.editCount]&m.finalBit != 0
}

func (m *EditMatcher) isPathAccepted() bool { return m.isAccepted(&m.states[len(m.path)]) }

// followTerm makes m.path the longest prefix of term that the automaton allows, or the first accepted one if m.isPrefix.
func (m *EditMatcher) followTerm(term []byte) {
	length := countCommonBytes(m.path, term)
	for length < len(m.path) && !utf8.RuneStart(m.path[length]) {
		length--
	}
	for m.path = m.path[:length]; length < len(term) && (!m.isPrefix || !m.isPathAccepted()); length = len(m.path) {
		r, size := utf8.DecodeRune(term[length:])
		if !m.computeNextState(&m.states[min(length+size, len(m.states)-1)], &m.states[length], r) {
			return
		}
		m.path = append(m.path, term[length:length+size]...)
	}
}

// appendNextTarget appends a string above term, before which no later term matches, to target. It returns nil if
// none matches at all. It must follow followTerm.
func (m *EditMatcher) appendNextTarget(target, term []byte) []byte {
	rest := term[len(m.path):]
	rejected, size := utf8.DecodeRune(rest)
	switch {
	case m.isPrefix && m.isPathAccepted():
		rejected = unicode.MaxRune
	case size == 0:
		rejected = 0
	case rejected == utf8.RuneError:
		return append(append(target, term...), 0)
	}
	for {
		if next := m.findNextRune(&m.states[len(m.path)], rejected); next != noRune {
			return m.appendLowestRunes(append(target, m.path...), next)
		} else if len(m.path) == 0 {
			return nil
		}
		rejected, size = utf8.DecodeLastRune(m.path)
		m.path = m.path[:len(m.path)-size]
	}
}

// appendLowestRunes appends r to target, which ends with m.path, and then the lowest runes with which a match can continue.
func (m *EditMatcher) appendLowestRunes(target []byte, r rune) []byte {
	var states [lookaheadRuneCount]editState
	state := &m.states[len(m.path)]
	for i := 0; r != noRune; i++ {
		if target = utf8.AppendRune(target, r); i == len(states) || !m.computeNextState(&states[i], state, r) || m.isAccepted(&states[i]) {
			break
		}
		state = &states[i]
		r = m.findNextRune(state, 0)
	}
	return target
}

// VisitMatches visits the matching terms of s in order, or else the shortest matching prefixes. text omits namespace, and is valid until visit returns.
func (m *EditMatcher) VisitMatches(s *Segment, namespace analysis.Namespace, visit func(text []byte)) (seekCount int) {
	it := &m.terms
	it.dictionary, it.offset, it.termCount, it.length = &s.dictionary, 0, 0, 0
	for target := append(append(make([]byte, 0, 64), namespace...), 0); target != nil && it.seekForward(target) && analysis.GetNamespace(it.getTerm()) == namespace; seekCount++ {
		term := it.getTerm()[len(namespace):]
		if m.followTerm(term); m.isPathAccepted() && (m.isPrefix || len(m.path) == len(term)) {
			visit(m.path)
		}
		target = m.appendNextTarget(target[:len(namespace)], term)
	}
	return seekCount
}

// seekForward moves to the first term from target on, which is above the current one, and reports whether there is one.
// It maintains neither it.location nor it.prefix.
func (it *termIterator) seekForward(target []byte) bool {
	d, prefix := it.dictionary, getSortPrefix(target)
	if block := (it.termCount + termsPerBlock - 1) / termsPerBlock; block < d.blockCount && getUint64(d.prefixes, block) <= prefix {
		step := 1
		for ; block+step < d.blockCount && getUint64(d.prefixes, block+step) < prefix; step *= 2 {
			block += step
		}
		block += sort.Search(min(step, d.blockCount-block), func(i int) bool { return getUint64(d.prefixes, block+i) >= prefix })
		if block = d.findBlock(target, max(block-1, 0)); block*termsPerBlock >= it.termCount {
			it.offset, it.termCount = int(getUint32(d.blockOffsets, block)), block*termsPerBlock
		}
	}
	// Every term so far is below target, and the last one shares matchedLength bytes with it. So none has to be assembled.
	for matchedLength := countCommonBytes(it.getTerm(), target); it.offset < len(d.entries); {
		if it.termCount%termsPerBlock == 0 {
			d.requireBlock(it.termCount / termsPerBlock)
		}
		sharedLength, suffix, _, next := d.readEntry(it.offset)
		if it.offset, it.termCount = next, it.termCount+1; sharedLength > matchedLength {
			continue
		}
		common := countCommonBytes(suffix, target[sharedLength:])
		if matchedLength = sharedLength + common; matchedLength == len(target) || common < len(suffix) && suffix[common] > target[matchedLength] {
			it.length = copy(it.buffer[:], target[:sharedLength]) + copy(it.buffer[sharedLength:], suffix)
			return true
		}
	}
	return false
}

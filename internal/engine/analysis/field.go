package analysis

// Field is an analyzed text. Terms, Positions, Starts and Ends have one element per token, as in Token.
// Positions is read-only.
type Field struct {
	Terms                   []TermID
	Positions, Starts, Ends []uint32
	Chunks                  []Chunk
	Variants                []FieldVariant // In the order of their tokens, including those with a PartMarker.

	// gaps has the index of the next token for each removed one.
	gaps []uint32
	// sequentialCount is the number of leading elements in the capacity of Positions that equal their index.
	sequentialCount int
}

// FieldVariant is a Variant of the token at TokenIndex of a Field.
type FieldVariant struct {
	Term                   TermID
	TokenIndex, Start, End uint32
}

// appendEntry appends a token, a variant of the last token, or a position gap.
func (f *Field) appendEntry(kind entryKind, term TermID, start, end uint32) {
	switch count := len(f.Terms); kind {
	case entryToken:
		f.setTokenCount(count + 1)
		f.Terms[count], f.Starts[count], f.Ends[count] = term, start, end
	case entryVariant:
		f.Variants = append(reserveSlice(f.Variants, 1), FieldVariant{term, uint32(count - 1), start, end})
	case entryGap:
		f.gaps = append(f.gaps, uint32(count))
	}
}

func (f *Field) removeTokens() {
	f.setTokenCount(0)
	f.Variants, f.gaps = f.Variants[:0], f.gaps[:0]
}

func (f *Field) setTokenCount(count int) {
	if count > cap(f.Terms) {
		f.growTokens(count)
	}
	f.Terms = f.Terms[:count]
	f.Starts = f.Starts[:count]
	f.Ends = f.Ends[:count]
}

// growTokens gives Starts and Ends at least the capacity of Terms, which is the only one that setTokenCount tests.
func (f *Field) growTokens(count int) {
	f.Terms = resizeSlice(f.Terms, count)
	f.Starts, f.Ends = resizeSlice(f.Starts, cap(f.Terms)), resizeSlice(f.Ends, cap(f.Terms))
}

// computePositions fills Positions. Most schemes leave no gaps, and then the previous text's are still right.
func (f *Field) computePositions() {
	f.Positions = resizeSlice(f.Positions[:f.sequentialCount], len(f.Terms))
	for ; f.sequentialCount < len(f.Positions); f.sequentialCount++ {
		f.Positions[f.sequentialCount] = uint32(f.sequentialCount)
	}
	if len(f.gaps) == 0 {
		return
	}
	gapCount := 0
	for i := range f.Positions {
		for gapCount < len(f.gaps) && int(f.gaps[gapCount]) == i {
			gapCount++
		}
		f.Positions[i] += uint32(gapCount)
	}
	f.sequentialCount = 0
}

// resizeSlice returns values with the given length. Added elements are unspecified.
func resizeSlice[T any](values []T, length int) []T {
	if length <= cap(values) {
		return values[:length]
	}
	return append(make([]T, 0, max(length, 2*cap(values))), values...)[:length]
}

// reserveSlice returns values with room for count more elements. Unlike append, it doubles a large slice too.
func reserveSlice[T any](values []T, count int) []T {
	return resizeSlice(values, len(values)+count)[:len(values)]
}

package attribute

import (
	"github.com/bits-and-blooms/bitset"
)

// Condition is what a Filter requires of one attribute. It is not safe for concurrent use.
type Condition struct {
	parsed *condition
	buffer instantBuffer
}

// CountConditions returns the number of calls that RetainMatches makes at most. f may be nil.
func (f *Filter) CountConditions() int { return len(f.ListNames()) }

// RetainMatches removes the documents that fail f, which may be nil. It applies one condition at a time, with
// a function that removes the documents which fail that one.
func (f *Filter) RetainMatches(documents *bitset.BitSet, retain func(*Condition, *bitset.BitSet)) {
	if f == nil {
		return
	}
	for i := range f.conditions {
		retain(&Condition{parsed: &f.conditions[i]}, documents)
	}
	for _, group := range f.groups {
		group.retainMatches(documents, retain)
	}
}

func (g *filterGroup) retainMatches(documents *bitset.BitSet, retain func(*Condition, *bitset.BitSet)) {
	if !g.matchesAny {
		for _, member := range g.members {
			member.RetainMatches(documents, retain)
		}
		return
	}
	unmatched, matched := documents.Clone(), new(bitset.BitSet)
	for _, member := range g.members {
		unmatched.CopyFull(matched)
		member.RetainMatches(matched, retain)
		unmatched.InPlaceDifference(matched)
	}
	documents.InPlaceDifference(unmatched)
}

// GetName returns the name of the attribute.
func (c *Condition) GetName() string { return string(c.parsed.name) }

// MatchesValue takes an encoded value, or nil for an absent attribute.
func (c *Condition) MatchesValue(value []byte) bool { return c.parsed.matchesValue(value, &c.buffer) }

// RetainArrays removes the documents whose value, which is an array, fails c. retainAny must remove those in which no single element
// satisfies a part of c.
func (c *Condition) RetainArrays(documents *bitset.BitSet, retainAny func(*Condition, *bitset.BitSet)) {
	p := c.parsed
	removeRetained := func(part *condition, retain func(*Condition, *bitset.BitSet)) {
		retained := documents.Clone()
		retain(&Condition{parsed: part}, retained)
		documents.InPlaceDifference(retained)
	}
	for i := range p.sets {
		retainAny(&Condition{parsed: &condition{name: p.name, sets: p.sets[i : i+1]}}, documents)
	}
	if p.bounds != nil {
		bounded := *p
		bounded.sets, bounded.exists, bounded.negated = nil, nil, nil
		retainAny(&Condition{parsed: &bounded}, documents)
	}
	if hasValue := (&condition{name: p.name, exists: new(true)}); p.exists != nil && *p.exists {
		retainAny(&Condition{parsed: hasValue}, documents)
	} else if p.exists != nil {
		removeRetained(hasValue, retainAny)
	}
	if p.negated != nil {
		negated := *p.negated
		negated.name = p.name
		removeRetained(&negated, func(part *Condition, retained *bitset.BitSet) { part.RetainArrays(retained, retainAny) })
	}
}

// ListNamedScalars returns the scalars to which c compares values. Unless hasBounds, c gives matchesOthers for every other
// value whose Fingerprint has PlainScalarFlag.
func (c *Condition) ListNamedScalars() (scalars [][]byte, matchesOthers, hasBounds bool) {
	for next := c.parsed; next != nil; next = next.negated {
		for _, set := range next.sets {
			scalars = append(scalars, set...)
		}
		hasBounds = hasBounds || next.bounds != nil
	}
	// No filter names this string, since it is not UTF-8.
	return scalars, c.MatchesValue([]byte{tagString, 0xff}), hasBounds
}

// PrefixRange describes a condition by the KeyPrefix of values in descending order. The values with a prefix between Low and High
// satisfy it. Those with Low, with High, or from FirstUndecided on may satisfy it, and no others do.
type PrefixRange struct{ Low, High, FirstUndecided KeyPrefix }

// GetPrefixRange fails unless c has nothing but bounds, which are numbers or timestamps.
func (c *Condition) GetPrefixRange() (result PrefixRange, isRange bool) {
	p := c.parsed
	if p.bounds == nil || p.sets != nil || p.exists != nil || p.negated != nil {
		return result, false
	}
	result = PrefixRange{getClassStart(tagNegative) - 1, getClassStart(tagPositive + 1), MultipleElementsFlag}
	if !isNumber(p.bounds[0].value) {
		// Other strings are compared bytewise, which their keys do not reflect.
		result = PrefixRange{getClassStart(timestampClass) - 1, getClassStart(textClass), getClassStart(textClass)}
	}
	var order SortOrder
	for _, bound := range p.bounds {
		switch prefix := KeyPrefix(order.BuildKeyPart(bound.value, 0)); {
		case !isNumber(bound.value) && !isNormalizedTimestamp(bound.value[1:]):
			return result, false
		case bound.maxOrder > 0:
			result.Low = max(result.Low, prefix)
		default:
			result.High = min(result.High, prefix)
		}
	}
	return result, true
}

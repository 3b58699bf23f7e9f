package attribute

import (
	"bytes"
	"slices"
)

// FormatText returns the text that an encoded scalar has as a field: a string itself, the JSON of a number, and otherwise none.
func FormatText(scalar []byte) []byte {
	if scalar[0] == tagString {
		return scalar[1:]
	} else if !isNumber(scalar) {
		return nil
	}
	text, _ := FormatScalar(scalar) // A malformed number has no text.
	return text
}

// FindValue returns the value of the named attribute in a result of Encode, or nil.
func FindValue(encoded []byte, name string) []byte {
	_, rest := cutField(SelectNames(encoded, []string{name}))
	value, _ := cutField(rest)
	return value
}

// ValueFinder returns the encoded scalars of the named attribute that count as equal to one of texts. The caller does not modify them.
type ValueFinder func(name string, texts []string) ([][]byte, error)

// AddEqualValues extends each set of values in f by the result of find for its strings. It must precede every other use of f.
func (f *Filter) AddEqualValues(find ValueFinder) (err error) {
	for i := range f.conditions {
		for c := &f.conditions[i]; c != nil; c = c.negated {
			for j := 0; j < len(c.sets) && err == nil; j++ {
				c.sets[j], err = extendSet(c.sets[j], string(f.conditions[i].name), find)
			}
		}
	}
	for _, group := range f.groups {
		for i := 0; i < len(group.members) && err == nil; i++ {
			err = group.members[i].AddEqualValues(find)
		}
	}
	return err
}

func extendSet(set [][]byte, name string, find ValueFinder) ([][]byte, error) {
	var texts []string
	for _, scalar := range set {
		if scalar[0] == tagString {
			texts = append(texts, string(scalar[1:]))
		}
	}
	found, err := find(name, texts)
	for _, scalar := range found {
		if mayBeTimestamp(scalar) {
			scalar = normalizeScalar(scalar, new(instantBuffer))
		}
		set = append(set, scalar)
	}
	slices.SortFunc(set, bytes.Compare)
	return slices.CompactFunc(set, bytes.Equal), err
}

package attribute

import "slices"

// SelectNames returns a copy of encoded with only the named attributes.
func SelectNames(encoded []byte, names []string) (selected []byte) {
	for len(encoded) > 0 {
		var name, value []byte
		name, encoded = cutField(encoded)
		if value, encoded = cutField(encoded); slices.Contains(names, string(name)) {
			selected = appendField(appendField(selected, name), value)
		}
	}
	return selected
}

// ListNames returns the attributes that f tests. f may be nil.
func (f *Filter) ListNames() (names []string) {
	for i := 0; f != nil && i < len(f.conditions); i++ {
		names = append(names, string(f.conditions[i].name))
	}
	for i := 0; f != nil && i < len(f.groups); i++ {
		for _, member := range f.groups[i].members {
			names = append(names, member.ListNames()...)
		}
	}
	return names
}

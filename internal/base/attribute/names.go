package attribute

import "encoding/binary"

// AppendNames appends the names of the packed attributes, in order.
func (d *Dictionary) AppendNames(names []string, packed []byte) []string {
	for entries := d.getEntries(); len(packed) > 0; {
		token, size := binary.Uvarint(packed)
		if packed = packed[size:]; token == 0 {
			var pair []byte
			pair, packed = cutField(packed)
			name, _ := cutField(pair)
			names = append(names, string(name))
			continue
		}
		// An entry is so short that the length of its name takes one byte.
		entry := entries[(token-1)/2]
		if names = append(names, entry[1:1+entry[0]]); token%2 == 0 {
			_, packed = cutField(packed)
		}
	}
	return names
}

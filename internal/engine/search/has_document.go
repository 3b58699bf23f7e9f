package search

// HasDocument reports whether a live document has ordinal. It reads no segment.
func (x *Index) HasDocument(ordinal Ordinal) bool { return x.locations.getLocation(ordinal).slot != 0 }

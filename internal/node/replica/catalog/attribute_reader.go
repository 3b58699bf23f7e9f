package catalog

import "github.com/genswitch/genswitch/internal/base/attribute"

// AttributeReader reads one attribute of the documents of a view. It is not safe for concurrent use.
type AttributeReader struct {
	view      *View
	extractor *attribute.Extractor
}

// NewAttributeReader returns the reader of the attribute with name.
func (v *View) NewAttributeReader(name string) AttributeReader {
	return AttributeReader{v, v.org.dictionary.NewExtractor(name)}
}

// GetValue returns the encoded value of a document, or nil if it has none. The value is valid until the next call.
func (r AttributeReader) GetValue(ordinal Ordinal) []byte {
	_, encoded := r.view.documents.getSlot(uint32(ordinal))
	if len(encoded) == 0 {
		return nil
	}
	return r.extractor.FindValue(payload(encoded).getPackedAttributes())
}

// GetPayloadSize returns the bytes of a document's ACL and attributes, on which the cost of reading them depends.
func (v *View) GetPayloadSize(ordinal Ordinal) int {
	_, encoded := v.documents.getSlot(uint32(ordinal))
	return len(encoded)
}

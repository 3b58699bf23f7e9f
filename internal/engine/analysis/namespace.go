package analysis

// Namespace precedes the terms of a second index of a document's text. It is not UTF-8, so no analyzed text or query has it.
type Namespace string

const (
	// PlainNamespace has the titles and the bodies of all documents.
	PlainNamespace Namespace = ""
	// CompleteNamespace has the title, the body and the sections of each document with sections. Its terms sort after all others.
	CompleteNamespace Namespace = "\xfd"
)

// GetNamespace returns that of an indexed term.
func GetNamespace(term []byte) Namespace {
	if len(term) > 0 && term[0] == CompleteNamespace[0] {
		return CompleteNamespace
	}
	return PlainNamespace
}

// AppendTerm appends term as it is indexed in n. That cuts it at MaxTermBytes, also inside a character, so that a prefix stays a prefix.
func (n Namespace) AppendTerm(buffer, term []byte) []byte {
	return append(append(buffer, n...), term[:min(len(term), MaxTermBytes-len(n))]...)
}

// FormatTerm is AppendTerm for a string. The empty term, which stands for none, stays empty.
func (n Namespace) FormatTerm(term string) string {
	if n == PlainNamespace || term == "" {
		return term
	}
	return string(n) + term[:min(len(term), MaxTermBytes-len(n))]
}

package analysis

// Preset is a named scheme for a common kind of text.
type Preset struct {
	Name       string
	Summary    string
	SchemeJSON string
}

// Presets lists the presets. A generation stores its scheme in full, so changing one affects no index.
var Presets = []Preset{
	{"simple", "lowercase words, whole documents, TF-IDF: the scheme of a new cluster", InitialSchemeJSON},
	{"english", "English prose: stems, optional stop words, paragraphs, BM25",
		`{"analyzer":{"tokenizer":"words","filters":["fold_unicode","optional_stop_english","keep_unstemmed","stem_english"]},` +
			`"chunker":{"type":"paragraph"},"scorer":{"type":"bm25","title_boost":2}}`},
	{"technical", "English with code and logs: stems, parts of identifiers, windows of 200 tokens, BM25",
		`{"analyzer":{"tokenizer":"words","filters":["identifier_parts","fold_unicode","keep_unstemmed","stem_english"]},` +
			`"chunker":{"type":"window","size":200,"overlap":40},"scorer":{"type":"bm25","title_boost":2}}`},
	{"multilingual", "any language: no stems, folded accents and digits, windows of 200 tokens, BM25",
		`{"analyzer":{"tokenizer":"words","filters":["fold_unicode"]},` +
			`"chunker":{"type":"window","size":200,"overlap":40},"scorer":{"type":"bm25","title_boost":2}}`},
}

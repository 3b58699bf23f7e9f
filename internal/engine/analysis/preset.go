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
	{"english", "English prose: stop words, stems, paragraphs, BM25",
		`{"analyzer":{"tokenizer":"unicode","filters":["lowercase","fold_accents","stop_english","stem_english"]},` +
			`"chunker":{"type":"paragraph"},"scorer":{"type":"bm25","title_boost":2}}`},
	{"technical", "English with identifiers, logs and CJK: stems, windows of 200 tokens, BM25", BenchmarkSchemeJSON},
	{"multilingual", "any language: no stems, folded accents, CJK bigrams, windows of 200 tokens, BM25",
		`{"analyzer":{"tokenizer":"unicode","filters":["lowercase","fold_accents","cjk_bigrams"]},` +
			`"chunker":{"type":"window","size":200,"overlap":40},"scorer":{"type":"bm25","title_boost":2}}`},
}

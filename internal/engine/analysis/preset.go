package analysis

// Preset is a named scheme for a common kind of text.
type Preset struct {
	Name       string
	Summary    string
	SchemeJSON string
}

// spellingFilters make the usual ways to write a word or a number find each other.
const spellingFilters = `"keep_emoji","join_words","number_variants","transliterate_umlauts"`

// textFilters keep line breaks, terminal colors and ruby annotations from dividing a word.
const textFilters = `"join_lines","strip_ansi","strip_ruby",`

// The parameters measured best in benchmarks/relevance.
const (
	presetBoosts  = `"title_boost":1,"exact_word_boost":0.2,"adjacency_boost":0.2`
	presetScorer  = `"scorer":{"type":"bm25",` + presetBoosts + `}`
	englishScorer = `"scorer":{"type":"bm25","k1":2,` + presetBoosts + `}`
)

// Presets lists the presets. A generation stores its scheme in full, so changing one affects no index.
var Presets = []Preset{
	{"simple", "lowercase words, whole documents, TF-IDF: the scheme of a new cluster", InitialSchemeJSON},
	{"english", "English prose: stems, optional stop words, paragraphs, BM25",
		`{"analyzer":{"tokenizer":"words","filters":[` + textFilters + spellingFilters + `,"english_compounds",` +
			`"fold_unicode","optional_stop_english","keep_unstemmed","stem_english"]},` +
			`"chunker":{"type":"paragraph"},` + englishScorer + `}`},
	{"technical", "English with code and logs: stems, parts of identifiers, windows of 200 tokens, BM25",
		`{"analyzer":{"tokenizer":"words","filters":[` + textFilters + spellingFilters + `,"english_compounds",` +
			`"identifier_parts","fold_unicode","keep_unstemmed","stem_english"]},` +
			`"chunker":{"type":"window","size":200,"overlap":40},` + presetScorer + `}`},
	{"multilingual", "any language: no stems, folded accents and digits, windows of 200 tokens, BM25",
		`{"analyzer":{"tokenizer":"words","filters":[` + textFilters + spellingFilters + `,"fold_unicode"]},` +
			`"chunker":{"type":"window","size":200,"overlap":40},` + presetScorer + `}`},
	{"german", "German prose: stems, transliterated umlauts, paragraphs, BM25",
		`{"analyzer":{"tokenizer":"words","filters":[` + textFilters + spellingFilters + `,"fold_unicode","keep_unstemmed","stem_german"]},` +
			`"chunker":{"type":"paragraph"},` + presetScorer + `}`},
}

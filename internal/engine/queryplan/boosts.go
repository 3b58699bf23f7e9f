package queryplan

// Boosts is what the analysis.Boosts of a scheme test in a document. Each multiplies its score by a factor of at most
// 1, so every bound of the sum of weights also bounds the score.
type Boosts struct {
	Words []WordForms
	Pairs []WordPair // at most 32
}

// WordForms is a word of the query. Its fields are indexes in Plan.Terms.
type WordForms struct {
	// Unstemmed is NoTerm if the word is its own stem. The index then has a variant only for the other forms.
	Stem, Unstemmed int
	Inflections     []int
	// Variants are the terms of its synonyms and corrections that the user has not typed elsewhere.
	Variants []int
}

// WordPair is two terms that are MaxDistance positions apart in the query, with only stop words between them.
type WordPair struct {
	First, Second int
	MaxDistance   uint32
}

package corpus

import (
	"math"
	"strings"
	"sync"
)

// The rank of a content word has two regimes, as in natural language: Zipf exponent 1 below
// headStemCount, and exponent 1/heapsExponent above it, with no upper bound. The second regime is
// what keeps the vocabulary growing although each document is generated independently.
const (
	headStemCount   = 4096
	headRankOffset  = 8
	tailProbability = 0.085
	heapsExponent   = 0.6

	// functionWordShare is the share of function words among the words that are not repetitions.
	functionWordShare = 0.484

	// The quantile tables have one entry for each value of this many random bits.
	quantileBits = 16
)

var (
	functionWords = strings.Fields(`the to of a and is in for that it with on be this as you are if not by
		or can from an will we i have when at was but all has which your no my there so after should do
		they been one any only also then more other than these our some please how what into each does
		would about could same again still before because now where were their must just up out`)

	// commonStems are the most frequent content words. All inflect regularly.
	commonStems = strings.Fields(`account request use report connect configure update order support
		install access record process return check create reset import export print filter change
		invoice token ticket open load view attach approve search remove display select restart attempt
		comment confirm fail need work answer assign renew charge deliver upgrade migrate block expire
		receive review schedule validate detect resolve suspend register archive redirect document
		mail form link list call contact license issue group protect refund enable provide require
		message service field password encrypt authenticate synchronize manage store follow present`)

	// Syllable parts are repeated in proportion to their frequency in English.
	onsets = strings.Fields(`t t t s s s r r r c c c d d l l m m n n p p b f g h v w st pr tr`)
	nuclei = strings.Fields(`e e e e a a a i i i o o o u ea ou`)
	codas  = []string{"", "", "", "", "", "", "", "", "n", "n", "r", "r", "t", "l", "s", "m"}

	// suffixes are the endings that an English stemmer removes.
	suffixes = [16]string{"", "", "", "", "", "", "", "s", "s", "s", "ed", "ed", "ing", "ing", "er", "ation"}

	accentedVowels  = map[byte]string{'a': "ä", 'e': "é", 'i': "í", 'o': "ö", 'u': "ü"}
	cyrillicLetters = []rune("абсдефгхижклмнопщрстувшцыз")
	hiragana        = []rune("のにはをたがでてとしれさいるかな")
)

// paddedWordBytes exceeds the length of every frequent word. Copying that many bytes for any word
// avoids the mispredicted branches of a variable-length copy.
const paddedWordBytes = 30

type paddedWord struct {
	text   [paddedWordBytes]byte
	length uint8
	// contentWordCount is 0 for a function word and 1 otherwise.
	contentWordCount uint8
}

// tailWordIndex is the entry of vocabulary.wordQuantiles that stands for all rare words.
const tailWordIndex = math.MaxUint16

// vocabulary holds the lookup tables of the frequent words. It is immutable and does not depend
// on the seed: corpora share a language, not their documents.
type vocabulary struct {
	stems         [headStemCount]string
	stemQuantiles [1 << quantileBits]uint16 // ranks; headStemCount stands for the tail
	words         []paddedWord
	wordQuantiles [1 << quantileBits]uint16 // indexes of words
}

var getVocabulary = sync.OnceValue(func() *vocabulary {
	v := new(vocabulary)
	for rank := copy(v.stems[:], commonStems); rank < headStemCount; rank++ {
		v.stems[rank] = string(appendInventedStem(nil, uint64(rank)))
	}
	wordIndexes := map[paddedWord]uint16{}
	for i := range 1 << quantileBits {
		quantile := float64(i) / (1 << quantileBits)
		v.stemQuantiles[i] = uint16(getHeadRank(quantile))
		word, isFrequent := v.buildWord(quantile, mixBits(uint64(i)))
		if !isFrequent {
			v.wordQuantiles[i] = tailWordIndex
			continue
		}
		if _, exists := wordIndexes[word]; !exists {
			wordIndexes[word] = uint16(len(v.words))
			v.words = append(v.words, word)
		}
		v.wordQuantiles[i] = wordIndexes[word]
	}
	return v
})

// buildWord returns the word at a quantile of the distribution of all words, unless it is rare.
func (v *vocabulary) buildWord(quantile float64, inflectionBits uint64) (word paddedWord, isFrequent bool) {
	if quantile < functionWordShare {
		word.length = uint8(copy(word.text[:], functionWords[getZipfRank(quantile/functionWordShare, len(functionWords), 1)]))
		return word, true
	}
	rank := getHeadRank((quantile - functionWordShare) / (1 - functionWordShare))
	word.length = uint8(copy(word.text[:], v.appendInflectedWord(nil, rank, inflectionBits)))
	word.contentWordCount = 1
	return word, rank < headStemCount
}

// getHeadRank returns the rank of the stem at a quantile, or headStemCount if it is in the tail.
func getHeadRank(quantile float64) uint64 {
	if quantile >= 1-tailProbability {
		return headStemCount
	}
	return uint64(getZipfRank(quantile/(1-tailProbability), headStemCount, headRankOffset))
}

// getZipfRank inverts the distribution with density 1/(rank+offset) over [0, rankCount).
func getZipfRank(quantile float64, rankCount int, offset float64) int {
	return min(int(offset*math.Pow(1+float64(rankCount)/offset, quantile)-offset), rankCount-1)
}

// getTailRank inverts the Pareto distribution of the rare stems, for survival in (0, 1].
func getTailRank(survival float64) uint64 {
	return uint64(min(headStemCount*math.Pow(survival, -heapsExponent/(1-heapsExponent)), 1<<62))
}

// appendStem appends the lowercase ASCII stem of a rank.
func (v *vocabulary) appendStem(text []byte, rank uint64) []byte {
	if rank < headStemCount {
		return append(text, v.stems[rank]...)
	}
	return appendInventedStem(text, rank)
}

// appendInventedStem appends a pronounceable stem. Rarer stems are longer.
func appendInventedStem(text []byte, rank uint64) []byte {
	bits := mixBits(rank)
	syllableCount := 2
	if rank >= 4*headStemCount {
		syllableCount = 3
	} else if rank < headStemCount/4 && bits>>62 != 0 {
		syllableCount = 1
	}
	for range syllableCount {
		text = append(text, onsets[(bits&0xff)%uint64(len(onsets))]...)
		text = append(text, nuclei[bits>>8&15]...)
		text = append(text, codas[bits>>12&15]...)
		bits >>= 16
	}
	return text
}

// appendInflectedWord appends a form of the stem of a rank, which for three values of bits in four
// is the usual form of that stem. A final e is dropped before a vowel.
func (v *vocabulary) appendInflectedWord(text []byte, rank, bits uint64) []byte {
	if bits>>4&3 != 0 {
		bits = mixBits(^rank)
	}
	text = v.appendStem(text, rank)
	suffix := suffixes[bits&15]
	if suffix != "" && suffix != "s" && text[len(text)-1] == 'e' {
		text = text[:len(text)-1]
	}
	return append(text, suffix...)
}

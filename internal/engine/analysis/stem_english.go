package analysis

import (
	"slices"
	"strings"
)

// This file is the Porter2 algorithm for lowercase ASCII words, which a new worker meets by the hundred thousand.
// The Snowball library, which allocates at every step, defines the result and stems all other words.

var isEnglishVowel = [256]bool{'a': true, 'e': true, 'i': true, 'o': true, 'u': true, 'y': true}

type suffixRule struct{ suffix, replacement string }

// suffixRules is indexed by the low 5 bits of a suffix's last letter. Longer suffixes come first.
type suffixRules [32][]suffixRule

// parseSuffixRules reads suffixes, each with an optional replacement after a colon.
func parseSuffixRules(text string) (rules suffixRules) {
	for rule := range strings.FieldsSeq(text) {
		suffix, replacement, _ := strings.Cut(rule, ":")
		group := &rules[suffix[len(suffix)-1]&31]
		*group = append(*group, suffixRule{suffix, replacement})
		slices.SortFunc(*group, func(left, right suffixRule) int { return len(right.suffix) - len(left.suffix) })
	}
	return rules
}

var (
	step1bRules = parseSuffixRules("eedly:ee eed:ee ed edly ing ingly")
	step2Rules  = parseSuffixRules(`tional:tion enci:ence anci:ance abli:able entli:ent izer:ize ization:ize ational:ate ation:ate ator:ate
		alism:al aliti:al alli:al fulness:ful ousli:ous ousness:ous iveness:ive iviti:ive biliti:ble bli:ble ogi:og
		fulli:ful lessli:less li`)
	step3Rules = parseSuffixRules("tional:tion ational:ate alize:al icate:ic iciti:ic ical:ic ful ness ative")
	step4Rules = parseSuffixRules("al ance ence er ic able ible ant ement ment ent ism ate iti ous ive ize ion")
)

func hasSuffix(word []byte, suffix string) bool {
	return len(word) >= len(suffix) && string(word[len(word)-len(suffix):]) == suffix
}

// findRule returns the rule of the longest suffix of word and the suffix's offset, which is -1 if there is none.
func (r *suffixRules) findRule(word []byte) (suffixRule, int) {
	if length := len(word); length >= 2 {
		for _, rule := range r[word[length-1]&31] {
			if rule.suffix[len(rule.suffix)-2] == word[length-2] && hasSuffix(word, rule.suffix) {
				return rule, length - len(rule.suffix)
			}
		}
	}
	return suffixRule{}, -1
}

func findRegionStart(word []byte, offset int) int {
	for offset++; offset < len(word); offset++ {
		if isEnglishVowel[word[offset-1]] && !isEnglishVowel[word[offset]] {
			return offset + 1
		}
	}
	return len(word)
}

func containsVowel(word []byte) bool {
	for _, letter := range word {
		if isEnglishVowel[letter] {
			return true
		}
	}
	return false
}

func endsInShortSyllable(word []byte) bool {
	length := len(word)
	if length < 2 || isEnglishVowel[word[length-1]] || !isEnglishVowel[word[length-2]] {
		return false
	}
	last := word[length-1]
	return length == 2 || !isEnglishVowel[word[length-3]] && last != 'w' && last != 'x' && last != 'Y'
}

// stemEnglishWord is the Snowball English stemmer for a word of the letters a to z and digits. It overwrites word.
func stemEnglishWord(word []byte) []byte {
	switch string(word) {
	case "skis":
		return word[:3]
	case "skies":
		return append(word[:2], 'y')
	case "dying", "lying", "tying":
		return append(word[:1], "ie"...)
	case "idly", "gently", "singly":
		return word[:len(word)-1]
	case "ugly", "early", "only":
		return append(word[:len(word)-1], 'i')
	case "sky", "news", "howe", "atlas", "cosmos", "bias", "andes":
		return word
	}
	if len(word) < 3 {
		return word
	}
	hasConsonantY := false
	for i, letter := range word {
		if letter == 'y' && (i == 0 || isEnglishVowel[word[i-1]]) {
			word[i], hasConsonantY = 'Y', true
		}
	}
	word = removeEnglishSuffixes(word)
	for i := 0; hasConsonantY && i < len(word); i++ {
		word[i] |= 0x20
	}
	return word
}

func removeEnglishSuffixes(word []byte) []byte {
	region1 := findRegionStart(word, 0)
	if len(word) >= 5 && (string(word[:5]) == "gener" || string(word[:5]) == "arsen") {
		region1 = 5
	} else if len(word) >= 6 && string(word[:6]) == "commun" {
		region1 = 6
	}
	region2 := findRegionStart(word, region1)

	switch length := len(word); {
	case hasSuffix(word, "sses"):
		word = word[:length-2]
	case hasSuffix(word, "ied"), hasSuffix(word, "ies"):
		if word = word[:length-1]; length > 4 {
			word = word[:length-2]
		}
	case hasSuffix(word, "us"), hasSuffix(word, "ss"):
	case word[length-1] == 's' && containsVowel(word[:length-2]):
		word = word[:length-1]
	}
	switch string(word) {
	case "inning", "outing", "canning", "herring", "earring", "proceed", "exceed", "succeed":
		return word
	}
	if rule, start := step1bRules.findRule(word); rule.replacement != "" {
		if start >= region1 {
			word = word[:start+2]
		}
	} else if start > 0 && containsVowel(word[:start]) {
		word = word[:start]
		switch string(word[max(start-2, 0):]) {
		case "at", "bl", "iz":
			word = append(word, 'e')
		case "bb", "dd", "ff", "gg", "mm", "nn", "pp", "rr", "tt":
			word = word[:start-1]
		default:
			if start == region1 && endsInShortSyllable(word) {
				word = append(word, 'e')
			}
		}
	}
	if last := len(word) - 1; last > 1 && word[last]|0x20 == 'y' && !isEnglishVowel[word[last-1]] {
		word[last] = 'i'
	}
	return removeDerivationalSuffixes(word, region1, region2)
}

// removeDerivationalSuffixes is steps 2 to 5. region1 and region2 are the offsets of the regions R1 and R2.
func removeDerivationalSuffixes(word []byte, region1, region2 int) []byte {
	if rule, start := step2Rules.findRule(word); start >= region1 {
		previous := word[start-1]
		if (rule.suffix != "ogi" || previous == 'l') && (rule.suffix != "li" || strings.IndexByte("cdeghkmnrt", previous) >= 0) {
			word = append(word[:start], rule.replacement...)
		}
	}
	if rule, start := step3Rules.findRule(word); start >= region1 && (rule.suffix != "ative" || start >= region2) {
		word = append(word[:start], rule.replacement...)
	}
	if rule, start := step4Rules.findRule(word); start >= region2 &&
		(rule.suffix != "ion" || word[start-1] == 's' || word[start-1] == 't') {
		word = word[:start]
	}
	last := len(word) - 1
	if word[last] == 'e' && (last >= region2 || last >= region1 && !endsInShortSyllable(word[:last])) ||
		word[last] == 'l' && last >= region2 && word[last-1] == 'l' {
		return word[:last]
	}
	return word
}

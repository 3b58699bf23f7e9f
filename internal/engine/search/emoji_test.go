package search

import (
	"strings"
	"testing"
)

func TestPhraseSkipsEmoji(t *testing.T) {
	const warning, heart = "\u26a0\ufe0f", "\u2764\ufe0f"
	for _, name := range []string{"english", "technical", "multilingual"} {
		for _, test := range []struct {
			query, body string
			isMatch     bool
		}{
			{`"Windows 11"`, "Windows\u00ae\ufe0f 11", true}, {`"warning disk full"`, "Warning " + warning + warning + " " + heart + " disk full", true},
			{`"getUser ` + warning + ` fails"`, "getUser " + warning + " fails", true}, {`"` + warning + ` disk"`, warning + heart + " disk", true},
			{heart, warning + heart + heart, true}, {heart + "*", "thanks\n\n" + heart, true},
			{heart, "disk " + warning, false}, {`"warning full"`, "warning " + warning + " disk full", false},
		} {
			checkMatch(t, getPreset(t, name), test.query, test.body, test.isMatch)
		}
	}
}

func TestSnippetShowsAnEmojiAtAnyPosition(t *testing.T) {
	for count := range 150 {
		filler := strings.Repeat([]string{"lorem ", "a \u2764\ufe0f ", "getUser\n\n"}[count%3], count)
		for _, query := range []string{"\u26a0\ufe0f", `"warning disk"`, "warning-di*"} {
			checkMatch(t, getPreset(t, "english"), query, filler+"warning\n\n\u26a0\ufe0f disk "+filler, true)
			checkMatch(t, getPreset(t, "technical"), query, filler+"warning\u26a0\ufe0f disk "+filler, true)
		}
	}
}

func TestRemovedEmojiLeavesNoGap(t *testing.T) {
	for _, filters := range []string{`"split_identifiers"`, `"fold_accents"`, `"fold_unicode"`, `"fold_unicode","split_identifiers","cjk_bigrams"`, `"cjk_bigrams"`} {
		scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"words","filters":[`+filters+`,"stop_english"]}}`)
		for _, emoji := range []string{"\u26a0\ufe0f", "\u203c\ufe0f", "\u2122\ufe0f", "\u3297\ufe0f", " #\ufe0f\u20e3", " \ufe0f"} {
			body := "warning" + emoji + " disk the" + emoji + " full"
			checkMatch(t, scheme, `"`+body+`"`, body, true)
			checkMatch(t, scheme, `"warning disk the full"`, body, true)
			checkMatch(t, scheme, `"disk full"`, body, false)
		}
	}
}

func TestEmojiAmongStopWordsIsFound(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"words","filters":["stop_english"]}}`)
	checkMatch(t, scheme, "\"the \u26a0\ufe0f\"", "see the \u26a0\ufe0f", true)
	checkMatch(t, scheme, "\"the \u26a0\ufe0f\"", "see the \u2764\ufe0f", false)
}

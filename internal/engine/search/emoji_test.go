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

package analysis

import (
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/base/document"
)

func TestPlainTextSurvivesHTMLStripping(t *testing.T) {
	for _, text := range []string{
		"From: Support <help@example.com>", "To: <a@example.com>, <b.smith@example.com>",
		"stops when retries<max and prints ERR-7731",
		"if a<b and c>d", "x<y and z=1 or w>2", "see <https://example.com/a?b=1> or <www.example.com>", "List<String>, Map<K, V>, Vec<Option>",
		"if a<b and mode='fast'. Please refund the invoice. > Earlier", `when i<p or state="open" the job ends -> retry`,
		"if retries<max and the mode='fast' > Earlier", `when i<p or type="open" the job ends -> retry`, "convert <input fileName> <link to page>",
		"ssh <username>@<host-name>", "#include <stdio.h> <sys/types.h>",
		"paste the <script> tag, a <title> or a <textarea> here",
		"an open <!-- comment", "<?php echo 1;", "cat <<EOF", "I <3 it </3", "run it </dev/null >log", "<no subject>", "<not set>", "<null>",
		"https://example.com/?a=1&region=eu&copy=2&notes=3&para_id=4", "<Ctrl+C>", "a <= b <> c", "<!>", "<",
	} {
		for _, format := range []struct{ prefix, suffix string }{{"", ""}, {`<p class="x"><b>`, "</b></p>"}} {
			var visible VisibleText
			if visible.Extract([]byte(format.prefix+text+format.suffix), document.Undeclared); string(visible.Text) != text {
				t.Errorf("source=%q: text=%q", format.prefix+text+format.suffix, visible.Text)
			}
		}
	}
}

func TestComparisonBeforeAnUnrelatedEndTagIsKept(t *testing.T) {
	for source, expected := range map[string]string{
		"if a<b and mode='refund' > limit <b>now</b>": "if a<b and mode='refund' > limit now",
		"wenn a<b und art='neu' > 5 <B>gilt</B>":      "wenn a<b und art='neu' > 5 gilt",
		"<b>if a<b OR mode='refund' > limit</b>":      "if a<b OR mode='refund' > limit",
		"<span>size<span && mode='a'> b</span>":       "size<span && mode='a'> b",
		"<b>one</b> <b i18n>two</b>":                  "one two",
		`<b primary title="a" >one</b> <b>two</b>`:    "one two",
	} {
		var visible VisibleText
		if visible.Extract([]byte(source), document.Undeclared); string(visible.Text) != expected {
			t.Errorf("source=%q: text=%q", source, visible.Text)
		}
	}
}

func TestTagBeforeItsEndTagIsMarkupAsInABrowser(t *testing.T) {
	for source, expected := range map[string]string{
		"See <a href=/vpn rel=noopener noreferrer>Billing</a>": "See Billing",
		"<p>Click <b i18n>Save</b> or <b i18n>Undo</B></p>":    "Click Save or Undo",
		"<div>one <div flex>two <div>three</div></div></div>":  "one\n\ntwo\n\nthree",
		`<script setup>write("<script>")</script>text`:         "text",
		"<p>Welcome <p i18n>Billing</p>":                       "Welcome\n\nBilling",
		"<p i18n>Welcome <p i18n>Billing</p>":                  "Welcome\n\nBilling",
		"<ul><li>one <li i18n>two</li></ul>":                   "one two",
		"<p>load <p holds > 0</p>":                             "load\n\n0",
		"<p>load &lt;p holds > 0</p>":                          "load <p holds > 0",
		"While load <p holds, see Settings > Billing":          "While load <p holds, see Settings > Billing",
		"if status <code then retries > 0":                     "if status <code then retries > 0",
		"run it </b then prints > <b>log</b>":                  "run it </b then prints > log",
	} {
		var visible VisibleText
		if visible.Extract([]byte(source), document.Undeclared); string(visible.Text) != expected {
			t.Errorf("source=%q: text=%q, expected %q", source, visible.Text, expected)
		}
		for length := range len(source) {
			finalLength := visible.ExtractPrefix([]byte(source[:length]), document.Undeclared, length, len(source))
			if text := string(visible.Text[:finalLength]); !strings.HasPrefix(expected, text) {
				t.Errorf("source=%q: final text=%q, expected a prefix of %q", source[:length], text, expected)
			}
		}
	}
}

func TestUnusualMarkupIsStripped(t *testing.T) {
	for _, source := range []string{
		`<?xml version="1.0"?><o:p>text</o:p>`, `<![if !supportLists]>text<![endif]>`, `<my-widget>text</my-widget>`,
		`<TD NOWRAP WIDTH=10>text`, `<ac:image ac:width='3'/>text`, "<input\n disabled data-x>text", `<div itemscope foo title="a<b">text`,
		`<script setup>a</script>text`, `<style jsx global>a</style>text`, `<template lang #footer>a</template>text`, `<button primary>text</button>`,
		`<input matInput placeholder="a">text`, `<a routerLinkActive href="a">text</a>`,
		`<a pButton pRipple href="a">text</a>`, `<input matInput ngModel name="a">text`, "<input\n matInput\n #field\n [a]='b'\n ngModel\n>text",
		`<p one two three="a">text`, `<x one two three="a" />text`, `<img lazy fluid src="a" rounded>text`, `<a primary large href="a" block>text</a>`,
		`<p i18n>text</p>`, `<div><a href=/vpn rel=noopener noreferrer>text</a>`,
		`<SCRIPT>a</b>c</SCRIPT >text`, `<script src="a"/>text`, `<a href=/kb/17>text</a>`, `<!--[if mso]><p>a</p><![endif]-->text`,
	} {
		var visible VisibleText
		if visible.Extract([]byte(source), document.Undeclared); string(visible.Text) != "text" {
			t.Errorf("source=%q: text=%q", source, visible.Text)
		}
	}
}

// With a scan from each '<' to the end, each of these sources would take hours.
func TestUnterminatedMarkupIsScannedOnce(t *testing.T) {
	for _, unit := range []string{"<!--", "<?a", `<a_x="`, `<a_x='_y="`, "<script>", "<a_"} {
		source := strings.Repeat(strings.ReplaceAll(unit, "_", " "), 4<<20/len(unit)) + "end"
		var visible VisibleText
		if visible.Extract([]byte(source), document.Undeclared); string(visible.Text) != source {
			t.Errorf("unit=%q: the text has %d of %d bytes", unit, len(visible.Text), len(source))
		}
	}
}

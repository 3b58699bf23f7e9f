package analysis

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/genswitch/genswitch/internal/base/document"
)

func TestFinalPartOfAPrefixIsThatOfTheWholeSource(t *testing.T) {
	pieces := []string{
		"word", " ", "\n\n", "<p>", "<br/>", "<style>", "</style>", "<table>", "</table>", "<template>", "</template>", "<!--", "-->",
		"<!DOCTYPE", `<img src="`, `"`, "<a href=x", "<", ">", "&amp;", "&not", "in;", "&#6", "5;", "é",
	}
	random, finalBytes := rand.New(rand.NewPCG(1, 1)), 0
	for i := range 4000 {
		contentType := []document.ContentType{document.HTML, document.Undeclared}[min(i%4, 1)]
		var source []byte
		for range 12 {
			source = append(source, pieces[random.IntN(len(pieces))]...)
		}
		var whole, prefix VisibleText
		whole.Extract(source, contentType)
		for length := range source {
			finalLength := prefix.ExtractPrefix(source[:length], contentType, length, math.MaxInt)
			if finalBytes += finalLength; !bytes.HasPrefix(whole.Text, prefix.Text[:finalLength]) {
				t.Fatalf("%q displays %q, but its first %d bytes have the final text %q", source, whole.Text, length, prefix.Text[:finalLength])
			}
		}
	}
	if finalBytes == 0 {
		t.Error("no prefix had final text")
	}
}

func TestDeclaredHTMLIsParsedAsInABrowser(t *testing.T) {
	for source, expected := range map[string]string{
		"re<B>set</B> caf&eacute;":                       "reset café",
		"<p i18n>one<p>two<br>three":                     "one\n\ntwo\nthree",
		"a <x-widget beta mode>b":                        "a b",
		"a<script>if (b<c) d('</p>')</script> e":         "a e",
		"a <style>never ends":                            "a",
		"a <!-- never ends":                              "a",
		"<template><p>a</p></template>b <img alt='c>d'>": "b",
		"1 < 2 &lt;b&gt;":                                "1 < 2 <b>",
		"<textarea><b>a</b></textarea>":                  "<b>a</b>",
	} {
		var visible VisibleText
		if visible.Extract([]byte(source), document.HTML); string(visible.Text) != expected {
			t.Errorf("%q displays %q, expected %q", source, visible.Text, expected)
		}
	}
}

package analysis

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

func TestFinalPartOfAPrefixIsThatOfTheWholeSource(t *testing.T) {
	pieces := []string{
		"word", " ", "\n\n", "<p>", "<br/>", "<style>", "</style>", "<table>", "</table>", "<template>", "</template>", "<!--", "-->",
		"<!DOCTYPE", `<img src="`, `"`, "<a href=x", "<", ">", "&amp;", "&not", "in;", "&#6", "5;", "é",
	}
	random, finalBytes := rand.New(rand.NewPCG(1, 1)), 0
	for range 3000 {
		var source []byte
		for range 12 {
			source = append(source, pieces[random.IntN(len(pieces))]...)
		}
		var whole, prefix VisibleText
		whole.Extract(source)
		for length := range source {
			finalLength := prefix.ExtractPrefix(source[:length], length, math.MaxInt)
			if finalBytes += finalLength; !bytes.HasPrefix(whole.Text, prefix.Text[:finalLength]) {
				t.Fatalf("%q displays %q, but its first %d bytes have the final text %q", source, whole.Text, length, prefix.Text[:finalLength])
			}
		}
	}
	if finalBytes == 0 {
		t.Error("no prefix had final text")
	}
}

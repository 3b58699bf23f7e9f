package attribute

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestDictionaryRestoresEveryInputAndStaysBounded(t *testing.T) {
	random, dictionary := rand.New(rand.NewPCG(1, 2)), new(Dictionary)
	var inputs, outputs [][]byte
	for step := range 20_000 {
		encoded, err := Encode(fmt.Appendf(nil, `{"status":"s%d","url":"u%d","n":%d,"name%d":["%s"]}`,
			random.IntN(4), step, random.IntN(9)-4, random.IntN(step+1), strings.Repeat("x", random.IntN(200))))
		if err != nil {
			t.Fatal(err)
		}
		if step%5 == 0 {
			encoded = encoded[:random.IntN(len(encoded))]
		}
		if step%1000 == 999 {
			dictionary = dictionary.Clone()
		}
		inputs, outputs = append(inputs, encoded), append(outputs, dictionary.AppendPacked(nil, encoded))
	}
	for i, expected := range inputs {
		if actual := dictionary.AppendUnpacked(nil, outputs[i]); !bytes.Equal(actual, expected) {
			t.Fatalf("input %d unpacks to %q, expected %q", i, actual, expected)
		}
	}
	repeated, err := Encode([]byte(`{"status":"s1"}`))
	if packed := dictionary.AppendPacked(nil, repeated); err != nil || len(packed) != 1 || len(dictionary.getEntries()) != maxEntryCount {
		t.Errorf("a repeated pair packs to %q with %d entries, error %v", packed, len(dictionary.getEntries()), err)
	}
}

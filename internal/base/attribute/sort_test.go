package attribute

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func findValue(encoded []byte, name string) []byte {
	var dictionary Dictionary
	packed := dictionary.AppendPacked(nil, encoded)
	return dictionary.NewExtractor(name).FindValue(packed)
}

func TestSortKeysFollowValueOrder(t *testing.T) {
	ascending := []string{
		`false`, `true`, `-10`, `-1.55`, `-1.5`, `0`, `1.5`, `1.55`, `9007199254740992`, `9007199254740993`,
		`"2024-03-01"`, `"2024-03-01T01:00:00.05+01:00"`, `"2024-03-01T00:00:00.5Z"`, `"2024-03-01T00:00:00.55Z"`, `"2024-03-01 00:01"`,
		`""`, `"_x"`, `"007"`, `"9"`, `"10"`, `"١١"`, `"１２"`, `"१३"`, `"𝟙𝟜"`, `"999999999"`, `"1000000000"`, `"A"`, `"a"`, `"a\u0000"`, `"ab"`, `"adam"`, `"é"`, `"emile"`, `"Émile"`, `"Emma"`,
		`"INC-9"`, `"inc-10"`, `"Øre"`, `"Otto"`, `"P0 urgent"`, `"P1 high"`, `"Straße"`, `"Strasser"`, `"v1.0.1"`, `"v1.2"`, `"v1.10"`, `"Zoe"`, `"ёж"`, `"Яна"`, `"ანა"`, `"Ანი"`, `"ბაკური"`, `"会議室９"`, `"会議室１０"`, `"東京"`,
	}
	for _, isDescending := range []bool{false, true} {
		order, values, first := SortOrder{IsDescending: isDescending}, slices.Clone(ascending), "1"
		if isDescending {
			slices.Reverse(values)
			first = "3"
		}
		buildKey := func(value string) []byte {
			encoded, err := Encode([]byte(`{"a": 1, "k": ` + value + `, "z": 2}`))
			if err != nil {
				t.Fatal(err)
			}
			return bytes.Clone(order.BuildKey(findValue(encoded, "k")))
		}
		values = append(values, "null")
		for i := 1; i < len(values); i++ {
			if bytes.Compare(buildKey(values[i-1]), buildKey(values[i])) >= 0 {
				t.Errorf("isDescending=%t: %s is not before %s", isDescending, values[i-1], values[i])
			}
		}
		if !bytes.Equal(buildKey("[2, null, 3, 1]"), buildKey(first)) || !bytes.Equal(buildKey("[]"), order.BuildKey(nil)) || !bytes.Equal(buildKey("null"), order.BuildKey(nil)) {
			t.Errorf("isDescending=%t: expected an array to sort as %s, and [] and null as absent", isDescending, first)
		}
	}
}

func TestKeyPartsOfLongTextsEqualThoseOfTheWholeKey(t *testing.T) {
	random, order := rand.New(rand.NewPCG(1, 1)), SortOrder{IsDescending: true}
	pieces := []string{"a", "ß", "й", "и", "\u0306", "\u0323\u0323\u0323", "l·", "เก", "東", "ﷺ", "한", "12", "0", "３", " ", "\u200b\u200b\u200b\u200b",
		// Canonical order moves a later mark of a lower class before these, which have weights.
		strings.Repeat("\u0f72", 12), "\u0e38", strings.Repeat("\u0301", 17)}
	for range 2000 {
		value := []byte{tagString}
		for range random.IntN(60) {
			value = append(value, pieces[random.IntN(len(pieces))]...)
		}
		key := bytes.Clone(order.BuildKey(value))
		for partIndex := range 8 {
			if actual, expected := order.BuildKeyPart(value, partIndex), order.CutKeyPart(key, partIndex); actual != expected {
				t.Fatalf("part %d of %+q is %x, expected %x", partIndex, value[1:], actual, expected)
			}
		}
	}
}

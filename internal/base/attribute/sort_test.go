package attribute

import (
	"bytes"
	"slices"
	"testing"
)

func TestSortKeysFollowValueOrder(t *testing.T) {
	ascending := []string{`false`, `true`, `-10`, `-1.55`, `-1.5`, `0`, `1.5`, `1.55`, `9007199254740992`, `9007199254740993`, `""`, `"a"`, `"a\u0000"`, `"ab"`, `"é"`}
	for _, isDescending := range []bool{false, true} {
		order, values, first := SortOrder{Name: "k", IsDescending: isDescending}, slices.Clone(ascending), "1"
		if isDescending {
			slices.Reverse(values)
			first = "3"
		}
		buildKey := func(value string) []byte {
			encoded, err := Encode([]byte(`{"a": 1, "k": ` + value + `, "z": 2}`))
			if err != nil {
				t.Fatal(err)
			}
			return bytes.Clone(order.BuildKey(encoded))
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

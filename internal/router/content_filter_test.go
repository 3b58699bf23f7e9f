package router

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

func filterInParts(text []byte, partBytes int, isLineDelimited bool) (filtered []byte) {
	filter := contentFilter{isLineDelimited: isLineDelimited}
	for part := range slices.Chunk(bytes.Clone(text), partBytes) {
		filtered = append(filtered, filter.removeContent(part)...)
	}
	return filtered
}

func TestInvalidLineDoesNotAffectTheFilteringOfTheNext(t *testing.T) {
	const next = `{"body":"x","acl":{"allow":["user:body"]}}`
	for _, invalid := range []string{`{"body":"unterminated`, `{"body":"escape\`, `{"attributes":{"a":[`, `]]`} {
		_, filtered, _ := strings.Cut(string(filterInParts([]byte(invalid+"\n"+next), 3, true)), "\n")
		require.Equal(t, `{"body":"","acl":{"allow":["user:body"]}}`, filtered)
	}
}

func FuzzContentFilterEmptiesOnlyTheContent(f *testing.F) {
	f.Add([]byte(`{"title":"a\"b\\","body" : "\\\",\"acl\":{}","attributes":{"acl":["]",{"}":1}]},"acl":{"body":"kept"},"id":"body"}`))
	f.Add([]byte("{\n  \"id\": \"title\",\n  \"attributes\": {\n  \"a\": 1 },\n  \"body\": null, \"bodyguard_of_the_title\": \"kept\"\n}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var expected map[string]jsontext.Value
		// The filter leaves a member with an escaped name in place.
		if json.Unmarshal(text, &expected) != nil || bytes.Contains(text, []byte(`\u`)) {
			t.Skip()
		}
		for _, name := range contentFields {
			if value := expected[name]; len(value) > 0 && strings.ContainsRune(`"{[`, rune(value[0])) {
				expected[name] = jsontext.Value{value[0], value[len(value)-1]}
			}
		}
		for _, partBytes := range []int{1, 2, 7, len(text)} {
			var actual map[string]jsontext.Value
			require.NoError(t, json.Unmarshal(filterInParts(text, partBytes, false), &actual))
			require.Equal(t, expected, actual)
		}
	})
}

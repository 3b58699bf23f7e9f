package opensearch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const commentedSource = `{"comments": [
	{"text": "a", "public": true, "author": {"role": "agent"}, "replies": [{"text": "b", "public": true}, {"text": "c", "public": false}]},
	{"public": false, "text": "d", "replies": [{"text": "e", "public": true}]},
	{"text": "f", "author.role": "user"},
	[{"text": "g", "public": "true", "deleted": null, "author": {"role": "a=b.c"}}],
	{"text": "h", "public": true, "deleted": true}]}`

func TestSelectorChoosesArrayElements(t *testing.T) {
	for path, expected := range map[string]string{
		"comments[public=true].text":                          "a g h",
		"comments[public=false|null].text":                    "d f",
		"comments[public=true][deleted=null].text":            "a g",
		"comments[author.role=user|a=b.c].text":               "f g",
		"comments[*].text":                                    "a d f g h",
		"comments[public=true].replies[public=true].text":     "b",
		"comments[*].replies[public=true].text":               "b e",
		"comments[misspelled=true].text":                      "",
		"comments[public=true].replies[misspelled=true].text": "",
	} {
		document, paths, err := convertSource(t, path+"=body", commentedSource)
		require.NoError(t, err, path)
		require.Contains(t, document, `"body":"`+strings.ReplaceAll(expected, " ", `\n\n`)+`"`, path)
		require.Equal(t, expected != "", strings.Contains(strings.Join(paths, " "), path), paths)
	}
}

func TestSelectorAppliesToEachRuleAndToASingleObject(t *testing.T) {
	const rules = "notes[public=true].text=body notes[public=false].text=attributes.private shares[active=true].user=allow:user shares.user=deny:group"
	document, paths, err := convertSource(t, rules, `{"notes": {"text": "a", "public": false}, "shares": [{"user": "ann", "active": true}, {"user": "bo"}]}`)
	require.NoError(t, err)
	require.JSONEq(t, `{"id": "1", "title": "", "body": "", "attributes": {"private": "a"}, "allow": ["user:ann"], "deny": ["group:ann", "group:bo"]}`, document)
	mapping, err := ParseMapping(strings.Fields(rules))
	require.NoError(t, err)
	countByPath := map[string]int64{}
	for _, path := range paths {
		countByPath[path]++
	}
	unmapped, missing := mapping.ComparePaths(countByPath)
	require.Empty(t, unmapped)
	require.Equal(t, []string{"notes[public=true].text"}, missing)
}

func TestArrayOfObjectsNeedsASelector(t *testing.T) {
	for _, rules := range []string{
		"comments.text=body", "comments.text=body comments.public=-", "comments.text=attributes.text", "comments.author.role=allow:group",
		"comments[public=true].replies.text=body", "comments.replies[public=true].text=title",
	} {
		_, _, err := convertSource(t, rules, commentedSource)
		require.ErrorIs(t, err, ErrMissingSelector, rules)
	}
}

func TestHitWhoseElementsCannotBeSelectedIsRefused(t *testing.T) {
	for source, expected := range map[string]string{
		`{"comments": {"text": ["a", "b"], "public": [true, false]}}`: "public has 2 values",
		`{"comments": [{"text": "a", "public": {"value": false}}]}`:   "public is an object",
		`{"comments.text": "a", "comments.public": false}`:            "is in no object at comments",
	} {
		_, _, err := convertSource(t, "comments[public=true|null].text=body", source)
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidSelectorIsRefused(t *testing.T) {
	for _, text := range []string{
		"a[b=true.c=body", "a[b!=true].c=body", "a[=true].c=body", "a[b=].c=body", "a[b=true]=body", "a[b=true]c=body", "[*].c=body",
		"a[b=true].c=deny", "a[b=true].c=-", "a[b==true].c=body", `a[b="x"].c=body`,
	} {
		_, err := ParseMapping([]string{text})
		require.Error(t, err, text)
	}
}

package analysis

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFieldsAreInheritedAndChangeNoIndex(t *testing.T) {
	scheme, err := ParseScheme([]byte(`{"analyzer": {"tokenizer": "words"}, "fields": {"tags": {}, "requester": {"boost": 2}}, "overrides": [
		{"orgs": ["a"], "fields": {}}, {"orgs": ["b"], "scorer": {"type": "tfidf"}}, {"orgs": ["c"], "fields": {"name": {"boost": 0}}}]}`))
	require.NoError(t, err)
	require.Equal(t, []AttributeField{{"requester", 2}, {"tags", 1}}, scheme.Fields)
	require.Equal(t, [][]AttributeField{nil, scheme.Fields, {{"name", 0}}}, [][]AttributeField{scheme.ResolveOrg("a").Fields, scheme.ResolveOrg("b").Fields, scheme.ResolveOrg("c").Fields})
	require.Equal(t, scheme.ResolveOrg("a").EncodeAnalysis(), scheme.EncodeAnalysis())
	decoded, err := ParseScheme(scheme.EncodeJSON())
	require.NoError(t, err)
	require.Equal(t, scheme, decoded)
	require.NotContains(t, string(scheme.ResolveOrg("a").EncodeJSON()), "fields")
}

func TestInvalidFieldsAreRefused(t *testing.T) {
	var members []string
	for i := range maxFieldCount + 1 {
		members = append(members, fmt.Sprintf(`"f%d": {}`, i))
	}
	for fields, expected := range map[string]string{
		`{"a": {"boost": -1}}`: "scheme.fields.a.boost is -1", `{"a": {"weight": 1}}`: "scheme.fields.a.weight is an unknown field", `{"": {}}`: "a name in scheme.fields",
		`["a"]`: "scheme.fields has an invalid type", "{" + strings.Join(members, ",") + "}": "scheme.fields has 17 entries",
	} {
		_, err := ParseScheme([]byte(`{"analyzer": {"tokenizer": "words"}, "fields": ` + fields + "}"))
		require.ErrorContains(t, err, expected)
	}
}

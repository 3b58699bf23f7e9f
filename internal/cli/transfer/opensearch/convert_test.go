package opensearch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func convertSource(t *testing.T, rules, source string) (string, []string, error) {
	mapping, err := ParseMapping(strings.Fields(rules))
	require.NoError(t, err)
	document, paths, err := mapping.ConvertHit([]byte(`{"_index": "acme", "_id": "1", "_version": 4, "_source": ` + source + "}"))
	return string(document), paths, err
}

func TestHitBecomesDocument(t *testing.T) {
	document, paths, err := convertSource(t,
		"_index=org _version=version text=body comments[*].text=body tags=attributes.tags size=attributes.size absent=attributes.absent "+
			"teams=allow:group requester.id=allow:user blocked=deny vector=-",
		`{"title": "VPN", "text": "caf\u00e9", "comments": [{"text": "a", "author": 1}, {"text": null}, {"text": ["b"]}], "tags": ["x"], "size": 12345678901234567891,
		"teams": [7, "sales"], "requester.id": 9, "blocked": "user:bo", "vector": {"values": [1]}}`)
	require.NoError(t, err)
	require.Equal(t, `{"allow":["group:7","group:sales","user:9"],"attributes":{"size":12345678901234567891,"tags":["x"]},"body":"café\n\na\n\nb",`+
		`"deny":["user:bo"],"id":"1","org":"acme","title":"VPN","version":4}`, document)
	require.Contains(t, paths, "comments.author")
	require.NotContains(t, paths, "vector.values")
}

func TestMappedAllowListWithoutValuesIsEmpty(t *testing.T) {
	for _, source := range []string{`{}`, `{"teams": null}`, `{"teams": []}`} {
		document, _, err := convertSource(t, "teams=allow:group", source)
		require.NoError(t, err)
		require.Contains(t, document, `"allow":[]`)
	}
}

func TestUnmappableHitNamesTheCause(t *testing.T) {
	for source, expected := range map[string]string{
		`{"tenant": "a", "blocked": [{"id": 1}]}`: "blocked is an object",
		`{"tenant": ["a", "b"]}`:                  "tenant has 2 values",
		`{}`:                                      "tenant has 0 values",
		`null`:                                    "no _source",
		strings.Repeat(`{"a":`, 600) + "1" + strings.Repeat("}", 600):   "exceeds the limit",
		`{"blocked": [` + strings.Repeat("1,", maxValueCount+1) + "1]}": "exceeds the limit",
	} {
		_, _, err := convertSource(t, "tenant=org blocked=deny:user", source)
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidRuleIsRefused(t *testing.T) {
	for _, text := range []string{"a", "=body", "a=denny", "a=allow:team", "a=title:user", "a=attributes.", "a=attributes"} {
		_, err := ParseMapping([]string{text})
		require.ErrorContains(t, err, text)
	}
}

func TestNumberForPrincipalIsAnExactInteger(t *testing.T) {
	document, _, err := convertSource(t, "teams=allow:group blocked=deny:user", `{"teams": 7.00, "blocked": [17.0, 1.2345678E7, 12345678901234567891, "1.0"]}`)
	require.NoError(t, err)
	require.Contains(t, document, `"allow":["group:7"],"body":"","deny":["user:17","user:12345678","user:12345678901234567891","user:1.0"]`)
	for number, spelling := range map[string]string{
		"17.5": "17.5", "1.23456785E7": "12345678.5", "1.0E15": "1000000000000000.0", "1.7E+7": "1.7E+7", "1234567890123456.0": "1234567890123456.0",
	} {
		_, _, err := convertSource(t, "blocked=deny:user", `{"blocked": `+number+"}")
		require.ErrorContains(t, err, "blocked has "+spelling+",")
	}
}

func TestNumberLosesTheExponentThatOpenSearchAdds(t *testing.T) {
	document, _, err := convertSource(t, "number=id order=body", `{"number": 1.2345678E7, "order": [1.0E7, -1.0E-5, 1.5E3, "1.0E7"]}`)
	require.NoError(t, err)
	require.JSONEq(t, `{"id":12345678.0,"title":"","body":"10000000.0\n\n-0.00001\n\n1.5E3\n\n1.0E7"}`, document)
	require.Contains(t, document, `"id":12345678.0`)
}

func TestRuleBelowIgnoredPathApplies(t *testing.T) {
	const rules = "acl=- acl.denied=deny:user"
	document, paths, err := convertSource(t, rules, `{"acl": [{"denied": ["ann"], "owner": "bo"}]}`)
	require.NoError(t, err)
	require.Contains(t, document, `"deny":["user:ann"]`)
	require.ElementsMatch(t, []string{"_id", "acl.denied", "acl.owner"}, paths)
	mapping, err := ParseMapping(strings.Fields(rules))
	require.NoError(t, err)
	unmapped, _ := mapping.ComparePaths(map[string]int64{"acl.owner": 1, "acl_owner": 1})
	require.Equal(t, []string{"acl_owner"}, unmapped)

	_, _, err = convertSource(t, "acl=- acl=deny:user", `{"acl": {"denied": "ann"}}`)
	require.ErrorContains(t, err, "acl is an object")
}

func TestIgnoredArrayCountsTowardNoLimit(t *testing.T) {
	document, _, err := convertSource(t, "chunks[*].text=body chunks.vector=-", `{"chunks": [{"text": "a", "vector": [`+strings.Repeat("1,", maxValueCount+1)+"1]}]}")
	require.NoError(t, err)
	require.Contains(t, document, `"body":"a"`)
}

func TestDefaultFieldSurvivesACopyOfItsPath(t *testing.T) {
	for rules, expected := range map[string]string{
		"title=attributes.sort _id=attributes.legacy": `{"attributes":{"legacy":"1","sort":"a"},"body":"b","id":"1","title":"a"}`,
		"title=- _id=body":                            `{"body":"1","id":"1"}`,
		"title=body":                                  `{"body":"a","id":"1"}`,
	} {
		document, _, err := convertSource(t, rules, `{"title": "a", "body": "b"}`)
		require.NoError(t, err)
		require.Equal(t, expected, document)
	}
	for _, rules := range []string{"a=id b=id", "a=attributes.x b=attributes.y c=attributes.x"} {
		_, err := ParseMapping(strings.Fields(rules))
		require.ErrorContains(t, err, "both set")
	}
}

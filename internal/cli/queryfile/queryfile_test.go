package queryfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
)

var defaults = api.ComparedQuery{Org: "o", User: "u"}

func newQuery(id, text string, judgments map[string]int) Query {
	return Query{api.ComparedQuery{Org: "o", User: "u", Query: text, Judgments: judgments}, id}
}

func TestQueriesMayHaveAnyLineEndingOrUTF16(t *testing.T) {
	for _, file := range []string{"a\rb\r", "\xff\xfea\x00\r\x00\n\x00b\x00", "\ufeff a \r\n\r\n" + `{"query": "b"}`} {
		text, err := ReadText(strings.NewReader(file))
		require.NoError(t, err)
		queries, err := ParseQueries(text, defaults, false)
		require.NoError(t, err)
		require.Equal(t, []Query{newQuery("", "a", nil), newQuery("", "b", nil)}, queries)
	}
}

func TestInvalidQueriesNameTheCause(t *testing.T) {
	_, err := ParseQueries("\nvpn", api.ComparedQuery{}, false)
	require.ErrorContains(t, err, "line 2 has no org")
	for text, expected := range map[string]string{
		"1 a\nvpn": "line 2 has no ID", `{"qid": 1}`: `unknown field "qid"`, `{"sort": {"order": 1}}`: `field "sort/order" has a value`, " \n": "no query", strings.Repeat("1 a\n", api.MaxComparedQueries+1): "limit of 10000",
	} {
		_, err := ParseQueries(text, defaults, true)
		require.ErrorContains(t, err, expected)
	}
}

func TestQrelsOfEachFormatGiveEqualJudgments(t *testing.T) {
	for _, queryText := range []string{"7\treset vpn", "7 reset vpn", `{"id": 7, "query": "reset vpn"}`, `{"id": "7", "query": "reset vpn"}`, `{"_id": "7", "text": "reset vpn", "metadata": {}}`} {
		for _, qrels := range []string{"7 0 a 2\n7  Q0 b -1\n8 0 c 1\n7 0 a 2\n", "query-id\tcorpus-id\tscore\r\n7\ta\t2\r\n\r\n7 \tb\t -1"} {
			queries, err := ParseQueries(queryText, defaults, true)
			require.NoError(t, err)
			require.NoError(t, AddQrels(queries, qrels))
			require.Equal(t, []Query{newQuery("7", "reset vpn", map[string]int{"a": 2, "b": -1})}, queries)
		}
	}
}

func TestInvalidQrelsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{"7 0 a high": "line 1", "7 0 a 1\nq d grade": "line 2", "7 Q0 a 1 0.5 2": "line 1", "7 a 1\n7 a 2": "an earlier line 1"} {
		require.ErrorContains(t, AddQrels([]Query{{ID: "7"}}, text), expected)
	}
	require.ErrorContains(t, AddQrels([]Query{{ID: "7"}, {ID: "7"}}, "7 a 1"), "two queries")
}

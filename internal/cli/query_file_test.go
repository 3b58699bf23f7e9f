package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestQueryFileMayHaveCROrUTF16(t *testing.T) {
	for _, text := range []string{"a\rb\r", "\xff\xfea\x00\r\x00\n\x00b\x00"} {
		queries, err := readQueries("-", strings.NewReader(text), client.ComparedQuery{Org: "o", User: "u"})
		require.NoError(t, err)
		require.Equal(t, []client.ComparedQuery{{Org: "o", User: "u", Query: "a"}, {Org: "o", User: "u", Query: "b"}}, queries)
	}
}

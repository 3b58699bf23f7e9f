package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestOnlyRelevantJudgmentsCountTowardTheRequestLimit(t *testing.T) {
	flags := queryFlags{queriesPath: filepath.Join(t.TempDir(), "topics.tsv"), judgmentsPath: "-", defaults: client.ComparedQuery{Org: "acme", User: "ann"}}
	require.NoError(t, os.WriteFile(flags.queriesPath, []byte("1\tvpn\n"), 0o600))
	formatQrels := func(grade int) *strings.Reader {
		var qrels strings.Builder
		for document := range 70_000 {
			fmt.Fprintf(&qrels, "1 0 %0250d %d\n", document, grade)
		}
		return strings.NewReader("1 0 relevant 2\n" + qrels.String())
	}
	queries, err := flags.readQueries(formatQrels(0))
	require.NoError(t, err)
	require.Len(t, queries[0].Judgments, 1)
	_, err = flags.readQueries(formatQrels(1))
	require.ErrorContains(t, err, "the limit is 16 MiB")
}

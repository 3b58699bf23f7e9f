package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestPrintedSynonymsAreParsedUnchanged(t *testing.T) {
	const persianWord = "\u0645\u06cc\u200c\u0631\u0648\u0645"
	sets := [][]string{{strings.Repeat("long ", 20) + "entry", persianWord}, {"#1", `a,"b"`, "\x1b[2J\n", `C:\users\u0041`, "a=>b", " padded\u00a0"}}
	var text strings.Builder
	require.NoError(t, formatSynonyms(&client.Synonyms{Sets: sets}).writeText(&text))
	require.Contains(t, text.String(), persianWord)
	require.NotContains(t, text.String(), "\x1b")
	parsed, err := parseSynonymSets(text.String())
	require.NoError(t, err)
	require.Equal(t, sets, parsed)
}

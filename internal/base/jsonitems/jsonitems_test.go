package jsonitems

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyItemsOutsideStringsCount(t *testing.T) {
	for text, expected := range map[string]int{
		``: 0, `1`: 0, `[1,2,3]`: 3, `{"a":[1,2],"b":{"c":1}}`: 5, `["a,[{"]`: 1, `["\",",1]`: 2, `["\\",1]`: 2, `["\\\",,"]`: 1, `["",""]`: 2, `["a,b`: 1, `["`: 1,
	} {
		require.Equal(t, expected, Count([]byte(text)), text)
	}
}

func TestTextIsTruncatedAfterMaxCountItems(t *testing.T) {
	full := `["` + strings.Repeat(",", 2*MaxCount) + `"` + strings.Repeat(",1", MaxCount-1)
	prefix, isTruncated := Truncate([]byte(full + "]"))
	require.False(t, isTruncated)
	require.Len(t, prefix, len(full)+1)
	prefix, isTruncated = Truncate([]byte(full + ",1]"))
	require.True(t, isTruncated)
	require.Len(t, prefix, len(full))
}

package router

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
)

func TestPastWritesAndHashesSurviveTheFeed(t *testing.T) {
	const expected = `{"op":"put","org":"o","id":"d","version":99,"title":"","body":"","attributes":{},"acl":{"version":50,"allow":[],"deny":[]},
		"repair":{"count":1,"max_version":200,"discarded_hashes":"0000000000000001fffffffffffffffe","original_position":"000000000000000700000000"},
		"past_writes":[{"version":9,"min_version":7,"is_removal":true},{"version":60,"is_attribute_update":true}],"acl_past_writes":[{"version":3}]}`
	operation, err := parseLine([]byte(expected))
	require.NoError(t, err)
	line, err := formatLine(operation)
	require.NoError(t, err)
	actual, err := json.Marshal(line)
	require.NoError(t, err)
	require.JSONEq(t, expected, string(actual))
}

func TestInvalidPastWritesAndHashesAreRefused(t *testing.T) {
	const deletion, repaired = `"op":"delete","past_writes":`, `"op":"delete","repair":{"count":1,"max_version":8,`
	for fields, expectedDetail := range map[string]string{
		deletion + `[{}]`:                            "past_writes.0",
		deletion + `[null]`:                          "past_writes.0",
		deletion + `{}`:                              "past_writes",
		deletion + `[{"version":6}]`:                 "from 1 to 5",
		deletion + `[{"version":3,"min_version":4}]`: "versions 4 to 3",
		deletion + `[{"version":3,"removal":true}]`:  "removal",
		deletion + `[` + strings.Repeat(`{"version":3},`, 16) + `{"version":3}]`:  "limit of 16",
		deletion + `[{"version":3,"is_removal":true,"is_attribute_update":true}]`: "is_attribute_update true",
		`"op":"set_acl","past_writes":[{"version":3,"is_attribute_update":true}]`: "op set_acl",
		`"op":"reset_acl","past_writes":[{"version":3}]`:                          "op reset_acl",
		`"op":"put","acl_past_writes":[{"version":3}]`:                            "requires acl",
		repaired + `"discarded_hashes":"01"}`:                                     "repair.discarded_hashes",
		repaired + `"discarded_hashes":"` + strings.Repeat("01", 72) + `"}`:       "up to 8 hashes",
		repaired + `"original_position":"7"}`:                                     "repair.original_position",
	} {
		_, err := parseLine([]byte(`{"org":"o","id":"d","version":5,` + fields + `}`))
		require.ErrorContains(t, err, expectedDetail, fields)
	}
}

package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An earlier release's export copies the lines of this release's feed.
func TestFeedLineKeepsEpochsAndAwaitedVersions(t *testing.T) {
	const names = `{"org":"acme","id":"t-1",`
	for feedFields, expectedFields := range map[string]string{
		`"op":"await_text","version":8,"awaited_attributes_version":9`:        `"op":"set_bounds","bounds":{"awaited_version":8,"awaited_attributes_version":9}`,
		`"op":"set_acl","version":2,"allow":["user:ann"],"awaited_version":8`: `"op":"set_acl","version":2,"allow":["user:ann"],"bounds":{"awaited_version":8}`,
		`"op":"set_acl","version":2,"epoch":3`:                                `"op":"set_acl","version":2,"repair_state":{"epoch":3}`,
		`"op":"set_attributes","version":2,"epoch":3`:                         `"op":"set_attributes","version":2`,
		`"op":"set_acl","version":9,"repair":{"count":2,"intervals":[{"count":2,"min_stuck_version":1010,"stuck_version":4000},` +
			`{"count":1,"min_stuck_version":5000,"stuck_version":6000,"min_unknown_version":8}]}`: `"op":"set_acl","version":9,` +
			`"repair_state":{"epoch":2,"fences":[{"version":4000,"min_version":1010,"value_hash":"1"},{"version":6000,"value_hash":"1"}]}`,
		`"op":"set_acl","version":9,"repair":{"count":1,"intervals":[{"stuck_version":4000}],"discarded_hashes":"00000000000000070000000000000009"}`: `"op":"set_acl","version":9,` +
			`"repair_state":{"epoch":1,"fences":[{"version":4000,"value_hash":"9"}]}`,
		`"op":"reset_content","version":3,"epoch":3,"acl":{"version":5,"deny":["user:bo"],"epoch":1}`: `"op":"delete","repair_state":{"epoch":3},` +
			`"acl":{"version":5,"deny":["user:bo"],"repair_state":{"epoch":1}}`,
	} {
		expected, err := ParseLine([]byte(names + expectedFields + "}"))
		require.NoError(t, err)
		expected.State.InfersFences = true
		actual, err := ParseFeedLine([]byte(names + feedFields + "}"))
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual), "%s: got %v, expected %v", feedFields, actual, expected)
	}
}

func TestFeedLineResetsSynonyms(t *testing.T) {
	expected, err := ParseLine([]byte(`{"op":"set_synonyms","org":"acme","sets":[],"repair_state":{"epoch":2}}`))
	require.NoError(t, err)
	expected.State.InfersFences = true
	actual, err := ParseFeedLine([]byte(`{"op":"reset_synonyms","org":"acme","version":2,"epoch":2}`))
	require.NoError(t, err)
	require.True(t, expected.EqualVT(actual), "got %v, expected %v", actual, expected)
}

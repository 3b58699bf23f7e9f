package transfer

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestOnlyDependentLinesWaitForARefusedBatch(t *testing.T) {
	const (
		edit     = `{"op":"set_attributes","id":"t","version":3,"attributes":{}}` + "\n"
		acl      = `{"op":"set_acl","id":"t","version":2,"allow":["group:legal"]}` + "\n"
		addition = `{"op":"add_member","group":"banned","principal":"user:eve","version":1}` + "\n"

		lastAddition = `{"op":"add_member","group":"agents","principal":"user:eve"`
		lastRemoval  = `{"op":"remove_member","group":"sales","principal":"user:eve"`
		lastACL      = `{"op":"set_acl","id":"other","allow":["user:ann"]`
	)
	for name, row := range map[string]struct {
		firstBatch, secondBatch string
		isLastLineSent          bool
	}{
		"ACL of another document":     {"", edit + lastACL, true},
		"removal after an edit":       {"", edit + lastRemoval, true},
		"delete of the document":      {"", edit + `{"op":"delete","id":"t"`, true},
		"empty ACL after a member":    {acl, addition + `{"op":"set_acl","id":"t","allow":[]`, true},
		"removal after a refused ACL": {acl, lastRemoval, true},
		"grant of the document":       {"", `{"op":"set_acl","id":"t","allow":["everyone"]`, false},
		"member after a refused ACL":  {acl, lastAddition, false},
		"member after a waiting edit": {"", edit + lastAddition, false},
		"removal after a waiting ACL": {"", acl + lastRemoval, false},
		"ACL after a waiting member":  {acl, addition + lastACL, false},
		"ACL after a refused member":  {acl + addition, lastACL, false},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			var isLastLineSent atomic.Bool
			api := bulkTransport(func(body []byte) (string, time.Duration) {
				if bytes.Contains(body, []byte("redacted")) {
					return `{"status":429,"code":"overloaded"}`, 10 * time.Second
				} else if bytes.Contains(body, []byte(`"version":99`)) {
					isLastLineSent.Store(true)
				}
				return appliedItem, 0
			}).newClient()
			input := `{"op":"put","id":"t","version":2,"body":"redacted"}` + "\n" + row.firstBatch + formatDocuments(0, maxBatchRecords) + row.secondBatch + `,"version":99}`
			_, err := Import(t.Context(), api, strings.NewReader(input), newImportOptions(t, FormatNDJSON))
			require.ErrorIs(t, err, context.DeadlineExceeded, name)
			require.Equal(t, row.isLastLineSent, isLastLineSent.Load(), name)
		})
	}
}

func TestMembersShareTheRequestOfTheACLsBeforeThem(t *testing.T) {
	var input strings.Builder
	for index := range 100 {
		fmt.Fprintf(&input, `{"op":"put","id":"%d","version":1}
{"op":"set_acl","id":"%[1]d","version":1,"allow":["group:legal"]}
{"op":"add_member","group":"legal","principal":"user:%[1]d","version":1}
`, index)
	}
	var requestCount atomic.Int64
	api := bulkTransport(func([]byte) (string, time.Duration) {
		requestCount.Add(1)
		return appliedItem, 0
	}).newClient()
	_, err := Import(t.Context(), api, strings.NewReader(input.String()), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	require.EqualValues(t, 1, requestCount.Load())
}

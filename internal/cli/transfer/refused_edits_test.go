package transfer

import (
	"fmt"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestPutAndUpdateOfOneVersionConflictOnlyByTheirAttributes(t *testing.T) {
	newRecord := func(op, fields string) record {
		key := recordKey{op: op, org: "acme", id: "d", version: 8, documentHash: 1}
		return record{recordKey: key, line: fmt.Appendf(nil, `{"op":%q,"org":"acme","id":"d","version":8,%s}`, op, fields)}
	}
	put, update := newRecord(client.OpPut, `"body":"a","attributes":{"n":1}`), newRecord(client.OpSetAttributes, `"attributes":{"n":1}`)
	for name, test := range map[string]struct {
		edits       []record
		hasConflict bool
	}{
		"update first":     {[]record{update, put}, false},
		"put first":        {[]record{put, update}, false},
		"other attributes": {[]record{put, newRecord(client.OpSetAttributes, `"attributes":{"n":2}`)}, true},
		"other text":       {[]record{update, put, newRecord(client.OpPut, `"body":"b","attributes":{"n":1}`)}, true},
	} {
		records, index := append(test.edits, newRecord(client.OpSetACL, `"allow":[]`)), newEditIndex(&failedRecords{}, nil)
		for i := range test.edits {
			records[i].number = int64(i + 1)
			index.detectConflict(&records[i])
			index.addEdit(records[i].markRefusedEdit())
		}
		failures := index.failed.listFailures(10)
		require.Equal(t, test.hasConflict, len(failures) > 0, name)
		require.NoError(t, fillRefusedEdits(records, nil))
		var acl aclLine
		require.NoError(t, json.Unmarshal(records[len(test.edits)].line, &acl))
		require.Equal(t, test.hasConflict, len(acl.RefusedEdits) > 1, name)
	}
}

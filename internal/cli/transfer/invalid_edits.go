package transfer

import (
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/client"
)

const maxInvalidEditCount = 100_000

// invalidEdits remembers the edits that will never be written, so that no later grant shows the content that they would replace.
type invalidEdits struct {
	mutex sync.Mutex
	index editIndex
	count int
}

// isInvalidEdit is false if the record has no valid document or version.
func (r *record) isInvalidEdit() bool {
	return (r.outcome.Status == http.StatusBadRequest || r.outcome.Status == http.StatusRequestEntityTooLarge) && r.isEdit() && r.id != "" && r.version > 0
}

func (e *invalidEdits) addRecords(records []record) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for i := range records {
		if next := &records[i]; next.isInvalidEdit() && !next.isInInvalidEdits {
			next.isInInvalidEdits = true
			if e.count++; e.count <= maxInvalidEditCount {
				e.index.addEdit(&refusedEdit{recordKey: next.recordKey})
			}
		}
	}
}

// findEdits returns the invalid edits that the permission changes among records must await.
func (e *invalidEdits) findEdits(records []record) (edits []*refusedEdit, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	seenHashes := map[uint64]bool{}
	for i := 0; i < len(records) && e.count > 0; i++ {
		switch next := &records[i]; {
		case next.op != client.OpSetACL && !next.isMembershipChange():
		case e.count > maxInvalidEditCount:
			return nil, next.wrapError(fmt.Errorf("the line may grant access to the previous text of over %d invalid edits; correct those first", maxInvalidEditCount))
		case next.op == client.OpSetACL && !seenHashes[next.documentHash]:
			seenHashes[next.documentHash], edits = true, append(edits, e.index.byDocument[next.documentHash]...)
		case next.isMembershipChange() && !seenHashes[next.orgHash]:
			unawaited := slices.DeleteFunc(e.index.byOrg[next.orgHash], func(edit *refusedEdit) bool { return edit.awaitOutcome.Load() != nil })
			seenHashes[next.orgHash], e.index.byOrg[next.orgHash], edits = true, unawaited, append(edits, unawaited...)
		}
	}
	return edits, nil
}

package transfer

import (
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/document"
)

const maxInvalidEditCount = 100_000

// invalidEdits remembers the edits that will never be written, so that no later grant shows the content that they would replace.
type invalidEdits struct {
	mutex sync.Mutex
	index editIndex
	count int
}

// isInvalidEdit is also true for a conflicting edit. It is false if the record has no valid document or version.
func (r *record) isInvalidEdit() bool {
	isInvalid := r.outcome.Status == http.StatusBadRequest || r.outcome.Status == http.StatusRequestEntityTooLarge || r.outcome.GrantAwaits != nil
	return isInvalid && r.isEdit() && r.id != "" && r.version > 0
}

// invalidEdit is what a checkpoint keeps of such an edit.
type invalidEdit struct {
	Op          string              `json:"op"`
	Org         string              `json:"org"`
	ID          string              `json:"id"`
	Version     int64               `json:"version"`
	GrantAwaits *client.AwaitedEdit `json:"grant_awaits,omitempty"`
	ContentHash uint64              `json:"content_hash,string"`
	LineHash    uint64              `json:"line_hash,string"`
}

// getInvalidEdit requires isInvalidEdit.
func (r *record) getInvalidEdit() invalidEdit {
	return invalidEdit{r.op, r.org, r.id, r.version, r.outcome.GrantAwaits, document.HashEditJSON(r.getRefusedLine()), r.hashInvalidLine()}
}

// hashInvalidLine returns 0 unless the record is an invalid edit.
func (r *record) hashInvalidLine() uint64 {
	if !r.isInvalidEdit() {
		return 0
	}
	return document.HashInvalidLine(r.getRefusedLine())
}

func (e invalidEdit) buildRefusedEdit() *refusedEdit {
	return &refusedEdit{recordKey: newRecordKey(e.Op, e.Org, e.ID, e.Version, false), conflict: e.GrantAwaits, contentHash: e.ContentHash, lineHash: e.LineHash}
}

func newInvalidEdits(resumed []invalidEdit) *invalidEdits {
	edits := &invalidEdits{index: newEditIndex(nil)}
	for _, edit := range resumed {
		edits.addEdit(edit)
	}
	return edits
}

func (e *invalidEdits) addEdit(edit invalidEdit) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.count++; e.count <= maxInvalidEditCount {
		e.index.addEdit(edit.buildRefusedEdit())
	}
}

func (e *invalidEdits) addRecords(records []record) {
	for i := range records {
		if next := &records[i]; next.isInvalidEdit() && !next.isInInvalidEdits {
			next.isInInvalidEdits = true
			e.addEdit(next.getInvalidEdit())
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

package transfer

import (
	"net/http"
	"sync"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/withholding"
)

// failedRecords extends the withholding within one bulk request to the whole import. It is safe for concurrent use.
type failedRecords struct {
	mutex    sync.Mutex
	failures withholding.Failures
}

func (k *recordKey) getScope() (_ withholding.Scope, affectsAccess bool) {
	return withholding.NewScope(k.op, k.org, k.id)
}

func (k *recordKey) describeLine() withholding.Line {
	line := withholding.Line{Org: k.org, ID: k.id, Number: k.number}
	switch {
	case k.isMembershipChange():
		line.Kind = withholding.MembershipLine
	case k.op == client.OpPut || k.op == client.OpSetAttributes || k.op == client.OpSetACL:
		line.Kind = withholding.DocumentLine
	}
	return line
}

// isFailure reports whether later lines must follow the line of k after outcome. A document's line can be withheld for its own refused_edits.
func (k *recordKey) isFailure(outcome *client.BulkItem) bool {
	return outcome.Status == http.StatusBadRequest || outcome.Status == http.StatusRequestEntityTooLarge || outcome.Code == client.CodeVersionConflict ||
		outcome.GrantAwaits != nil || outcome.Code == client.CodeWithheld && !k.isMembershipChange()
}

func (f *failedRecords) addRecord(failed *recordKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if scope, affectsAccess := failed.getScope(); affectsAccess {
		f.failures.AddFailure(withholding.Failure{Scope: scope, Number: failed.number})
	}
}

// findScope returns the scope of the placeholder that must precede the line of key.
func (f *failedRecords) findScope(key *recordKey) (_ withholding.Scope, mustFollow bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	failure, mustFollow := f.failures.FindFailure(key.describeLine())
	return failure.Scope, mustFollow
}

// listFailures returns the failures up to lastNumber.
func (f *failedRecords) listFailures(lastNumber int64) []withholding.Failure {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.failures.ListFailures(lastNumber)
}

// addFailures takes a result of listFailures.
func (f *failedRecords) addFailures(failures []withholding.Failure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, failure := range failures {
		f.failures.AddFailure(failure)
	}
}

package transfer

import (
	"cmp"
	"net/http"
	"sync"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/withholding"
)

// unknownDocumentID stands for the document of a failed record in the placeholder before a membership change.
const unknownDocumentID = "(unknown document)"

// failureClass selects the puts that pass a failed record whose document is unknown. If that is their own, and the input has
// its versions in order, they replace all that the record would have written.
type failureClass int

const (
	// passedByNoPut is for a record that may have changed what a put only repeats.
	passedByNoPut failureClass = iota
	// passedByDocumentWithACL is for a malformed line, which is a put only in an input of plain documents.
	passedByDocumentWithACL
	// passedByPutWithACL is for a put or a delete.
	passedByPutWithACL
	// passedByAnyPut is for a put that certainly has no ACL.
	passedByAnyPut
	failureClassCount
)

// failedRecords extends the withholding within one bulk request to the whole import. It is safe for concurrent use.
type failedRecords struct {
	mutex   sync.Mutex
	byClass [failureClassCount]withholding.Failures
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
	class := passedByNoPut
	if failed.lacksOnlyID && !failed.hasACL && failed.op == client.OpPut {
		class = passedByAnyPut
	} else if failed.mayHaveOp && failed.op == client.OpPut {
		class = passedByDocumentWithACL
	} else if failed.op == client.OpPut || failed.op == client.OpDelete {
		class = passedByPutWithACL
	}
	if scope, affectsAccess := failed.getScope(); affectsAccess {
		f.byClass[class].AddFailure(withholding.Failure{Scope: scope, Number: failed.number})
	}
}

// findScope returns the scope of the placeholder that must precede the line of key.
func (f *failedRecords) findScope(key *recordKey) (scope withholding.Scope, mustFollow bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for class := range failureClassCount {
		failure, isFound := f.byClass[class].FindFailure(key.describeLine())
		if isFound && class != passedByNoPut && failure.IsDocument && failure.ID == "" {
			isFound = key.op != client.OpPut || class != passedByAnyPut && !key.hasACL || class == passedByDocumentWithACL && key.hasOp
			// A placeholder without an ID would also withhold the later puts of its request.
			failure.ID = cmp.Or(key.id, unknownDocumentID)
		}
		if isFound && (!mustFollow || !failure.IsDocument) {
			scope, mustFollow = failure.Scope, true
		}
	}
	return scope, mustFollow
}

// listFailures returns the failures of each failureClass up to lastNumber.
func (f *failedRecords) listFailures(lastNumber int64) (failures [failureClassCount][]withholding.Failure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for class := range failures {
		failures[class] = f.byClass[class].ListFailures(lastNumber)
	}
	return failures
}

// addFailures takes a result of listFailures.
func (f *failedRecords) addFailures(failures [failureClassCount][]withholding.Failure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for class := range failures {
		for _, failure := range failures[class] {
			f.byClass[class].AddFailure(failure)
		}
	}
}

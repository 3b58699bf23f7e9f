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

// failedRecords extends the withholding within one bulk request to the whole import. It is safe for concurrent use.
type failedRecords struct {
	mutex sync.Mutex
	// replacements has the failed puts and deletes, and others the remaining failures. A put with an ACL passes one of replacements
	// whose document is unknown: if that is its own, and the input has its versions in order, it replaces both registers again.
	// Any other record may have changed what such a put only repeats.
	replacements, others withholding.Failures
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
	failures := &f.others
	if failed.op == client.OpPut || failed.op == client.OpDelete {
		failures = &f.replacements
	}
	if scope, affectsAccess := failed.getScope(); affectsAccess {
		failures.AddFailure(withholding.Failure{Scope: scope, Number: failed.number})
	}
}

// findScope returns the scope of the placeholder that must precede the line of key.
func (f *failedRecords) findScope(key *recordKey) (_ withholding.Scope, mustFollow bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	other, followsOther := f.others.FindFailure(key.describeLine())
	replacement, followsReplacement := f.replacements.FindFailure(key.describeLine())
	switch {
	case !followsReplacement || followsOther && replacement.IsDocument:
		return other.Scope, followsOther
	case replacement.IsDocument && replacement.ID == "":
		// A placeholder without an ID would also withhold the later puts of its request.
		replacement.ID = cmp.Or(key.id, unknownDocumentID)
		return replacement.Scope, !key.hasACL
	default:
		return replacement.Scope, true
	}
}

// saveFailures sets the failures of saved to those of its prefix.
func (f *failedRecords) saveFailures(saved *checkpoint) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	saved.FailedReplacements, saved.Failures = f.replacements.ListFailures(saved.Summary.RecordCount), f.others.ListFailures(saved.Summary.RecordCount)
}

func (f *failedRecords) loadFailures(saved *checkpoint) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, failure := range saved.FailedReplacements {
		f.replacements.AddFailure(failure)
	}
	for _, failure := range saved.Failures {
		f.others.AddFailure(failure)
	}
}

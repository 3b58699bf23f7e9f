// Package withholding decides which lines must follow a failed one. The router, the partitions and the importer share it.
// docs/failed-writes.md states the rule.
package withholding

import (
	"cmp"
	"slices"
)

// maxScopeCount bounds the memory of Failures. Beyond it, a document's failure concerns all documents of its organization, and
// beyond twice as many, a further organization's failure concerns all lines.
const maxScopeCount = 100_000

// Kind selects the failures that a line must follow.
type Kind uint8

const (
	// IndependentLine gives nobody access to a document: a delete, an erasure, an await_text or a change of synonyms.
	IndependentLine Kind = iota
	// DocumentLine is a set_acl or an edit. It also follows the failures of its document.
	DocumentLine
	// MembershipLine follows every failure in its organization.
	MembershipLine
)

// Line is a valid line. Numbers increase in the order of the input, from 1.
type Line struct {
	Kind    Kind
	Org, ID string
	Number  int64
}

// Failure is the first failed line of a scope.
type Failure struct {
	Scope
	Number int64 `json:"number"`
}

// Failures is a set of failed lines. Its zero value is empty. It is not safe for concurrent use.
type Failures struct {
	numbers map[Scope]int64
	// firstByOrg has the first failure of a document in each organization.
	firstByOrg map[string]Failure
}

// findFirstScope returns the failure of the first of scopes that has one before number.
func (f *Failures) findFirstScope(number int64, scopes ...Scope) (Failure, bool) {
	for _, scope := range scopes {
		if failedNumber, hasFailed := f.numbers[scope]; hasFailed && failedNumber < number {
			return Failure{scope, failedNumber}, true
		}
	}
	return Failure{}, false
}

// AddFailure accepts failures in any order.
func (f *Failures) AddFailure(added Failure) {
	if f.numbers == nil {
		f.numbers, f.firstByOrg = map[Scope]int64{}, map[string]Failure{}
	}
	isCovered := func() bool {
		_, isFound := f.findFirstScope(added.Number+1, Scope{}, Scope{Org: added.Org}, added.Scope)
		return isFound
	}
	if isCovered() {
		return
	} else if len(f.numbers) >= maxScopeCount {
		if added.ID = ""; isCovered() {
			return
		} else if len(f.numbers) >= 2*maxScopeCount {
			added.Scope = Scope{}
		}
	}
	f.numbers[added.Scope] = added.Number
	if first, hasFirst := f.firstByOrg[added.Org]; added.IsDocument && (!hasFirst || added.Number < first.Number) {
		f.firstByOrg[added.Org] = added
	}
}

// FindFailure returns the strictest of the earlier failures that line must follow. If that of a MembershipLine has IsDocument, the
// line is still written if it repeats the value of its open register.
func (f *Failures) FindFailure(line Line) (Failure, bool) {
	if len(f.numbers) == 0 || line.Kind == IndependentLine {
		return Failure{}, false
	}
	failure, isFound := f.findFirstScope(line.Number, Scope{}, Scope{Org: line.Org})
	switch {
	case isFound:
		return failure, isFound
	case line.Kind == MembershipLine:
		first, hasFirst := f.firstByOrg[line.Org]
		return first, hasFirst && first.Number < line.Number
	default:
		return f.findFirstScope(line.Number, Scope{Org: line.Org, ID: line.ID, IsDocument: true}, Scope{Org: line.Org, IsDocument: true})
	}
}

// ListFailures returns the failures up to lastNumber, in order.
func (f *Failures) ListFailures(lastNumber int64) (failures []Failure) {
	for scope, number := range f.numbers {
		if number <= lastNumber {
			failures = append(failures, Failure{scope, number})
		}
	}
	slices.SortFunc(failures, func(a, b Failure) int { return cmp.Compare(a.Number, b.Number) })
	return failures
}

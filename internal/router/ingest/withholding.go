package ingest

import (
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/withholding"
)

// AddInvalidLine withholds the later lines that must follow an invalid one. It must precede WriteLines for those.
func (r *Request) AddInvalidLine(scope withholding.Scope, lineNumber int) {
	r.failures.failedLines.AddFailure(withholding.Failure{Scope: scope, Number: int64(lineNumber)})
}

// GetError is not nil if the whole request must be repeated: a line that follows a failed one has not been able to revoke. With 424,
// a client would drop that line, and with 429 or 503, it would repeat it without the failed one.
func (r *Request) GetError() error { return r.err }

// restrictStep returns what remains of s after the failed lines, which can be nothing. It requires mutex.
func (f *failureTracker) restrictStep(s step) (_ step, mustWrite bool) {
	if s.operation.Acl != nil && s.operation.Acl.Version < f.omittedACLVersions[s.key] {
		// The newer ACL is of an earlier window, which precedesACL does not cover.
		failure, _ := document.DescribeFailure(s.operation, s.line.Number-1, nil)
		f.conflictingRefusals.AddFailure(failure)
	}
	s.operation = document.RestrictOperation(s.operation, s.line.Number, &f.failedLines)
	if s.operation.Kind != kindPut || s.operation.Acl == nil {
		// A put with an ACL is refused like the earlier edit, and its substitute closes more, since its retry writes that ACL.
		s.operation = document.RestrictOperation(s.operation, s.line.Number, &f.conflictingRefusals)
	}
	if !s.operation.IsWithheld {
		return s, true
	}
	if mustWrite = s.operation.Acl != nil || isMembership(s.operation); !mustWrite {
		s.line.isWithheld = true
	}
	return s, mustWrite
}

// addFailedLine notes result if later lines must follow s. It requires mutex.
func (f *failureTracker) addFailedLine(s *step, result *pb.WriteResult) {
	switch failure, hasFailed := document.DescribeFailure(s.operation, s.line.Number, result); {
	case !hasFailed:
	case s.isSubstitute || len(s.operation.RefusedEdits) > len(s.line.Operation.RefusedEdits) && result.Outcome == pb.Outcome_OUTCOME_CONTENT_REQUIRED:
		f.conflictingRefusals.AddFailure(failure)
	case result.Outcome == pb.Outcome_OUTCOME_CONTENT_REQUIRED:
		s.line.Err = apierror.New(apierror.Withheld, "an edit in refused_edits repeats a version with other content")
		fallthrough
	default:
		f.failedLines.AddFailure(failure)
	}
}

// setWithheldError follows the last attempt of line, which may have been refused before an earlier line failed.
func (r *Request) setWithheldError(line *Line) {
	failure, mustFollow := r.failures.failedLines.FindFailure(document.DescribeLine(line.Operation, line.Number))
	switch canRevoke := line.Operation.Acl != nil || isMembership(line.Operation); {
	case !mustFollow && line.isWithheld && line.Err == nil:
		line.Err = apierror.New(apierror.Overloaded, "the line must apply after a refused edit that may get a conflict or has a newer ACL")
		if line.isRepeated {
			line.Err = convertRefusalToUnavailable(line.Err)
		}
	case !mustFollow || !line.isWithheld && isDecided(line.Err):
	case line.isWithheld || !canRevoke:
		line.Err = apierror.New(apierror.Withheld, "the line must apply after line %d, which has failed", failure.Number)
	case r.err == nil:
		r.err = apierror.New(apierror.Unavailable, "line %d must apply after the failed line %d, and its revocation was not written, so repeat the whole request: %s",
			line.Number, failure.Number, apierror.Convert(line.Err).Detail)
	}
}

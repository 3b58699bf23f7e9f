package ingest

import (
	"cmp"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// step is one operation that remains to be written for a line: the line's own, or a substitute for its refused edit.
type step struct {
	line *Line
	// operation is immutable, since an abandoned attempt may still encode it.
	operation *pb.Operation
	key       keyspace.Key
	// isSubstitute means that line.Err has the refusal of the edit.
	isSubstitute bool
	// isOptional lets the leader omit an ACL that changes nobody's access.
	isOptional bool
	// mayBeApplied means that the outcome of an attempt is unknown.
	mayBeApplied bool
}

func (s *step) setError(err error) {
	if s.line.Err = err; s.mayBeApplied {
		s.line.Err, s.line.isRepeated = convertRefusalToUnavailable(err), true
	}
}

// setResult returns the error that result stands for.
func (s *step) setResult(partition keyspace.PartitionID, result *pb.WriteResult) error {
	if result.Outcome == pb.Outcome_OUTCOME_OMITTED {
		return nil
	}
	formatted, err := formatResult(partition, s.operation, result)
	switch {
	case !s.isSubstitute:
		s.line.Result, s.line.RepairToken = formatted, result.RepairToken
		if refused := result.RefusedVersions; refused != nil {
			s.line.GrantAwaits = &api.AwaitedEdit{Version: refused.AwaitedVersion, AwaitedAttributesVersion: refused.AwaitedAttributesVersion, Epoch: int64(result.Epoch)}
		}
		s.setError(err)
	case s.operation.Kind == kindSetACL:
		// The line keeps its refusal. If the ACL has a conflict, the retry of the whole put reports it.
		s.line.Result.ACLResult, s.line.isRepeated = formatted.Result, s.mayBeApplied
	}
	return err
}

// editVersions are the highest versions of the refused puts and attribute updates of one document, or 0.
type editVersions struct{ text, attributes int64 }

func getEditVersions(edit *pb.Operation) editVersions {
	if edit.Kind == kindPut {
		return editVersions{text: edit.Version}
	}
	return editVersions{attributes: edit.Version}
}

// buildAwaitingACL returns the ACL of a put or a set_acl as a set_acl that awaits the refused edits of its document.
func buildAwaitingACL(source *pb.Operation, refused editVersions) *pb.Operation {
	epoch := source.Epoch
	if source.Kind == kindPut {
		epoch = source.AclEpoch
	}
	return &pb.Operation{
		Kind: kindSetACL, Org: source.Org, Id: source.Id, Acl: source.Acl, Epoch: epoch, ExactText: source.ExactText,
		AwaitedVersion:           cmp.Or(source.Version, max(source.AwaitedVersion, refused.text)),
		AwaitedAttributesVersion: max(source.AwaitedAttributesVersion, refused.attributes),
	}
}

// buildSubstitutes returns what replaces the refused edit of s. refused includes that edit. Before a membership change, even
// an unchanged ACL can gain readers, so the document is then hidden until the edit has applied.
func (s step) buildSubstitutes(refused editVersions, precedesMembership bool) (steps []step) {
	edit := s.operation
	s.isSubstitute = true
	if edit.Acl != nil {
		acl := s
		acl.operation, acl.isOptional = buildAwaitingACL(edit, refused), !precedesMembership
		steps = append(steps, acl)
	}
	if precedesMembership {
		own := getEditVersions(edit)
		s.operation = &pb.Operation{
			Kind: kindAwaitText, Org: edit.Org, Id: edit.Id, Epoch: edit.Epoch, Version: own.text, AwaitedAttributesVersion: own.attributes, PrecedesGrant: true,
		}
		steps = append(steps, s)
	}
	return steps
}

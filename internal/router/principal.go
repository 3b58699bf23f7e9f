package router

import (
	"cmp"
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// validateUnprefixedID refuses a principal in place of the ID of a user or a group. It would name another
// user or group, so a deny list would not match and a removal would revoke nothing.
func validateUnprefixedID(field, value string) error {
	if id, hasPrefix := identifier.CutPrincipalPrefix(value); hasPrefix {
		return newInvalidError("%s is %.80q, expected the ID without a prefix, such as %.80q", field, value, id)
	}
	return identifier.Validate(field, value)
}

// rejectPrefixedIDs applies the rule of validateUnprefixedID to every user and group of operation. Version 0.1.0
// stored such IDs, so a verbatim removal skips it.
func rejectPrefixedIDs(operation *pb.Operation) error {
	if !isMembership(operation.Kind) {
		err := rejectPrefixedLists("", operation.Acl)
		for _, section := range operation.Acl.GetSections() {
			err = cmp.Or(err, rejectPrefixedLists("sections."+section.Name+".", section))
		}
		return err
	}
	err := cmp.Or(validateUnprefixedID("group", operation.Id), identifier.RejectDoublePrefixes("principal", operation.Principal))
	if err != nil && operation.Kind == kindRemoveMember {
		return newInvalidError("%s; DELETE with ?verbatim=true removes a membership that was stored with the prefix", apierror.Convert(err).Detail)
	}
	return err
}

func rejectPrefixedLists(prefix string, lists document.Lists) error {
	return cmp.Or(identifier.RejectDoublePrefixes(prefix+"allow", lists.GetAllow()...), identifier.RejectDoublePrefixes(prefix+"deny", lists.GetDeny()...))
}

// permissionUnmarshalers keep null from counting as an absent field, which would leave the previous ACL in effect.
// A null list is empty, as SQL aggregates write it, and a null ACL is an error.
var permissionUnmarshalers = json.JoinUnmarshalers(
	json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, list **principalList) error {
		if decoder.PeekKind() != 'n' {
			return errors.ErrUnsupported
		}
		*list = &principalList{}
		return decoder.SkipValue()
	}),
	json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ **aclJSON) error {
		if decoder.PeekKind() != 'n' {
			return errors.ErrUnsupported
		}
		return newInvalidError("acl is null: omit it to keep the current ACL, or send a version and an empty allow to revoke all access")
	}),
)

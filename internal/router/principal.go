package router

import (
	"cmp"
	"errors"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func validatePrincipal(field, value string) error {
	if value == "everyone" {
		return nil
	}
	id, hasPrefix := cutPrincipalPrefix(value)
	if !hasPrefix || id == "" {
		return newInvalidError("%s has the principal %.80q, expected user:ID, group:ID or everyone", field, value)
	}
	return validateIdentifier(field, id)
}

func cutPrincipalPrefix(value string) (id string, hasPrefix bool) {
	kind, id, hasColon := strings.Cut(value, ":")
	return id, hasColon && (kind == "user" || kind == "group")
}

// validateUnprefixedID refuses a principal in place of the ID of a user or a group. It would name another
// user or group, so a deny list would not match and a removal would revoke nothing.
func validateUnprefixedID(field, value string) error {
	if id, hasPrefix := cutPrincipalPrefix(value); hasPrefix {
		return newInvalidError("%s is %.80q, expected the ID without a prefix, such as %.80q", field, value, id)
	}
	return validateIdentifier(field, value)
}

func rejectDoublePrefixes(field string, principals ...string) error {
	for _, principal := range principals {
		id, _ := cutPrincipalPrefix(principal)
		if _, hasPrefix := cutPrincipalPrefix(id); hasPrefix {
			return newInvalidError("%s has the principal %.80q with two prefixes, expected user:ID or group:ID", field, principal)
		}
	}
	return nil
}

// rejectPrefixedIDs applies the rule of validateUnprefixedID to every user and group of operation. Version 0.1.0
// stored such IDs, so callers skip it for a change of the feed and for a verbatim removal.
func rejectPrefixedIDs(operation *pb.Operation) error {
	if !isMembership(operation.Kind) {
		return cmp.Or(rejectDoublePrefixes("allow", operation.Acl.GetAllow()...), rejectDoublePrefixes("deny", operation.Acl.GetDeny()...))
	}
	err := cmp.Or(validateUnprefixedID("group", operation.Id), rejectDoublePrefixes("principal", operation.Principal))
	if err != nil && operation.Kind == kindRemoveMember {
		return newInvalidError("%s; DELETE with ?verbatim=true removes a membership that was stored with the prefix", apierror.Convert(err).Detail)
	}
	return err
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

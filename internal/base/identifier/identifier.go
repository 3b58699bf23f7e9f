// Package identifier validates the names of organizations, documents, groups and users, and the principals of an ACL.
// Every error is an *apierror.Error that names the field.
package identifier

import (
	"strings"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

const (
	// MaxBytes limits an identifier.
	MaxBytes = 256
	// MaxACLPrincipals limits the allow and deny lists of one ACL together.
	MaxACLPrincipals = 10000
)

// Validate requires 1 to MaxBytes bytes of UTF-8.
func Validate(field, value string) error {
	switch {
	case value == "":
		return apierror.New(apierror.InvalidRequest, "%s is missing or empty, expected 1 to %d bytes", field, MaxBytes)
	case len(value) > MaxBytes:
		return apierror.New(apierror.TooLarge, "%s has %d bytes, the limit is %d", field, len(value), MaxBytes)
	case !utf8.ValidString(value):
		return apierror.New(apierror.InvalidRequest, "%s is not valid UTF-8", field)
	}
	return nil
}

// CutPrincipalPrefix returns the ID of user:ID or group:ID.
func CutPrincipalPrefix(value string) (id string, hasPrefix bool) {
	kind, id, hasColon := strings.Cut(value, ":")
	return id, hasColon && (kind == "user" || kind == "group")
}

// ValidatePrincipal requires user:ID, group:ID or everyone.
func ValidatePrincipal(field, value string) error {
	if value == "everyone" {
		return nil
	}
	id, hasPrefix := CutPrincipalPrefix(value)
	if !hasPrefix || id == "" {
		return apierror.New(apierror.InvalidRequest, "%s has the principal %.80q, expected user:ID, group:ID or everyone", field, value)
	}
	return Validate(field, id)
}

// RejectDoublePrefixes refuses a principal such as user:user:ann, which would not match the user ann.
func RejectDoublePrefixes(field string, principals ...string) error {
	for _, principal := range principals {
		id, _ := CutPrincipalPrefix(principal)
		if _, hasPrefix := CutPrincipalPrefix(id); hasPrefix {
			return apierror.New(apierror.InvalidRequest, "%s has the principal %.80q with two prefixes, expected user:ID or group:ID", field, principal)
		}
	}
	return nil
}

package transfer

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

var (
	// joinedPrincipals matches two principals with an unsupported separator, such as a comma or semicolon outside ASCII.
	// Read as one, they would deny nobody.
	joinedPrincipals = regexp.MustCompile(`(?i:^user:.*((user|group)\s*[:：]|\severyone$))|([^a-zA-Z_-]|\\[a-z])(user|group)\s*[:：]|` +
		`(?i:\s[\pP\pS]+\s*(user|group):)|[^\pL\pM\pN:_.@-]everyone$|[，、､﹐﹑；﹔｜،؛\x{37E}]`)
	// adjacentPrincipals matches two valid principals with no separator, and compoundKind the usual words that look so.
	adjacentPrincipals = regexp.MustCompile(`:.+(user|group):.|[\pL\pN]everyone$`)
	compoundKind       = regexp.MustCompile(`(?i)\b((work|sub|news)group|superuser):|[_-](user|group):`)
	// capitalizedKind matches both "group:interns User:bob" and "group:Power User:eu".
	capitalizedKind = regexp.MustCompile(`(?i)([^a-z_-]|\\[a-z])(user|group)\s*[:：]`)
	// escapedPrincipal matches an escaped backslash, and the joiners.
	escapedPrincipal = regexp.MustCompile(`\\\\|\p{Cf}`)
	// escapedID matches control characters, Excel's escapes of them, and format characters other than the joiners, which words and emoji have.
	// It also matches the spaces that look like U+0020. Japanese names have U+3000.
	escapedID = regexp.MustCompile(`\p{Cc}|[^\P{Cf}\x{200C}\x{200D}]|^\p{Cf}|\p{Cf}$|_x00[01][[:xdigit:]]_|[^\PZ \x{3000}]`)
	// floatID matches what a spreadsheet or a data frame leaves of an integer.
	floatID = regexp.MustCompile(`(?i)^-?(\d([.,]\d+E\+?|E\+)\d+|\d+\.0)$`)
)

// isIgnorable reports whether character is invisible although it is no format character, such as U+034F or U+3164.
func isIgnorable(character rune) bool {
	return unicode.Is(unicode.Other_Default_Ignorable_Code_Point, character)
}

func newEscapeError(identifier string) error {
	return fmt.Errorf("%+.80q has an invisible or escaped character; remove it", identifier)
}

// isPlainASCII reports whether id has only letters, digits, and the punctuation of an email address.
// It spares most cells the regular expressions, which would take half of an import's time.
func isPlainASCII(id string) bool {
	return strings.TrimLeft(id, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.@-") == "" && !strings.Contains(id, "_x00")
}

func isPlainPrincipal(principal string) bool {
	kind, id, _ := strings.Cut(principal, ":")
	return principal == "everyone" || (kind == "user" || kind == "group") && isPlainASCII(id) && !strings.HasSuffix(id, "everyone")
}

// checkIdentifier refuses an identifier that the program that wrote the file has probably altered.
func checkIdentifier(identifier string) error {
	if strings.ContainsAny(identifier, ".,+") && floatID.MatchString(identifier) {
		return fmt.Errorf("%.80q is an identifier that was rounded or reformatted as a number; format the column as text and save the file again", identifier)
	} else if !isPlainASCII(identifier) && (escapedID.MatchString(identifier) || strings.ContainsFunc(identifier, isIgnorable)) {
		return newEscapeError(identifier)
	}
	return nil
}

// CheckPrincipal refuses an item of a list that is probably not the principal that its author meant.
func CheckPrincipal(principal string) error {
	_, id, _ := strings.Cut(principal, ":")
	if isPlainPrincipal(principal) {
		return checkIdentifier(id)
	} else if joinedPrincipals.MatchString(principal) || adjacentPrincipals.MatchString(compoundKind.ReplaceAllString(principal, "_")) {
		return newJoinedPrincipalsError(principal)
	} else if escapedPrincipal.MatchString(principal) {
		return newEscapeError(principal)
	}
	if id != strings.TrimSpace(id) {
		return fmt.Errorf("%.80q has a space at an end of its ID; remove it", principal)
	}
	return checkIdentifier(id)
}

// checkDeniedPrincipal is CheckPrincipal without the exceptions for compoundKind and capitalizedKind, since a misread denial is a leak.
func checkDeniedPrincipal(principal string) error {
	if !isPlainPrincipal(principal) && (adjacentPrincipals.MatchString(principal) || capitalizedKind.MatchString(principal)) {
		return newJoinedPrincipalsError(principal)
	}
	return CheckPrincipal(principal)
}

func newJoinedPrincipalsError(principal string) error {
	return fmt.Errorf("%.80q may be several principals; separate them with commas", principal)
}

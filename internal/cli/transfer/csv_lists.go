package transfer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

var (
	// arrayElement matches a quoted or bare element of a one-dimensional PostgreSQL array, and the comma or brace after it.
	arrayElement    = regexp.MustCompile(`(?s)^\s*(?:"((?:[^"\\]|\\.)*)"|([^\s"\\{},][^"\\{},]*?))\s*(?:,|\}$)`)
	backslashEscape = regexp.MustCompile(`(?s)\\(.)`)
)

// isPrincipalList reports whether cell has one or more principals and nothing else.
func isPrincipalList(cell string) bool {
	start := strings.TrimLeft(cell, "[{\",;| \t\r\n")
	if !strings.HasPrefix(start, "user:") && !strings.HasPrefix(start, "group:") && !strings.HasPrefix(start, "everyone") {
		return false
	}
	items, err := parseList(columnAllow, strings.TrimSpace(cell))
	return err == nil && !slices.ContainsFunc(items, func(item string) bool { return identifier.ValidatePrincipal(columnAllow, item) != nil })
}

// parsePrincipals takes only a JSON array verbatim.
func parsePrincipals(field, cell string) ([]string, error) {
	principals, err := parseList(field, cell)
	checkPrincipal := CheckPrincipal
	if strings.HasSuffix(field, columnDeny) {
		checkPrincipal = checkDeniedPrincipal
	}
	for _, principal := range principals {
		if err := checkPrincipal(principal); err != nil && cell[0] != '[' {
			return nil, fmt.Errorf("%s: %w, or write a JSON array", field, err)
		} else if err := cmp.Or(identifier.ValidatePrincipal(field, principal), identifier.RejectDoublePrefixes(field, principal)); err != nil {
			return nil, err
		}
	}
	return principals, err
}

// parseList accepts a JSON array of strings, a PostgreSQL array, or items separated by commas, semicolons, bars or line
// breaks. It omits the nulls of an array: an aggregate over an outer join writes an empty list as one null.
func parseList(field, cell string) (items []string, err error) {
	if strings.HasPrefix(cell, "{") {
		return parsePostgreSQLArray(field, cell)
	}
	if strings.HasPrefix(cell, "[") {
		var elements []*string
		if json.Unmarshal([]byte(cell), &elements) != nil {
			return nil, fmt.Errorf(`%s is %.80q, expected a JSON array such as ["a", "b"], or a, b`, field, cell)
		}
		for _, element := range elements {
			if element != nil {
				items = append(items, *element)
			}
		}
		return items, nil
	}
	for item := range strings.FieldsFuncSeq(cell, func(character rune) bool { return strings.ContainsRune(",;|\r\n", character) }) {
		if item = strings.TrimSpace(item); strings.HasPrefix(item, `"`) || strings.HasPrefix(item, "('") {
			return nil, fmt.Errorf(`%s is %.80q, with quoted items; remove the quotes, or write a JSON array such as ["a", "b"]`, field, cell)
		} else if item != "" {
			items = append(items, item)
		}
	}
	return items, nil
}

func parsePostgreSQLArray(field, cell string) (items []string, err error) {
	if strings.TrimSpace(cell[1:]) == "}" {
		return nil, nil
	}
	for rest := cell[1:]; ; {
		match := arrayElement.FindStringSubmatch(rest)
		// Single quotes mean a Python set.
		if match == nil || strings.HasPrefix(match[2], "'") && strings.HasSuffix(match[2], "'") {
			return nil, fmt.Errorf(`%s is %.80q, expected a one-dimensional PostgreSQL array such as {a,"b c"}, or a JSON array`, field, cell)
		}
		if !strings.EqualFold(match[2], "NULL") {
			items = append(items, backslashEscape.ReplaceAllString(match[1], "$1")+match[2])
		}
		if rest = rest[len(match[0]):]; strings.HasSuffix(match[0], "}") {
			return items, nil
		}
	}
}

package transfer

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	// columnName matches up to two words without digits.
	columnName = regexp.MustCompile(`^\s*([\pL_][\pL_.:-]*( [\pL_.:-]+)?)?\s*$`)
	// usualColumnName matches the last word of the names that helpdesks export.
	usualColumnName = regexp.MustCompile(`(?i)(^|\PL)(id|key|slug|ref|number|name|title|subject|topic|summary|body|content|description|notes?|comments?|` +
		`question|answer|status|priority|category|type|tags|author|owner|assignee|requester|email|url|date)\s*$`)
	// wordSeparators makes a slug equal the title from which it is derived.
	wordSeparators = strings.NewReplacer("_", " ", "-", " ")
)

func areNames(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return !columnName.MatchString(cell) })
}

// isHeader reports whether cells are the header of a further export, whose names may be unknown.
func (s *csvSource) isHeader(cells []string) bool {
	idIndex := slices.IndexFunc(cells, s.layout.options.isIDColumn)
	hasOnlyNames := areNames(cells)
	if idIndex < 0 && !hasOnlyNames {
		return false
	}
	switch knownCount, unknownCount := s.layout.options.countColumnNames(cells); {
	case idIndex >= 0 && knownCount > unknownCount:
		return true
	case slices.ContainsFunc(cells, principalList.MatchString):
		return false
	case hasOnlyNames && s.mayBeUnknownHeader(cells):
		return true
	case idIndex < 0:
		return knownCount > max(unknownCount, 1)
	default:
		// In another column, "ID" alone can be a value.
		return idIndex == s.rows.idIndex || hasOnlyNames && (knownCount > 1 || s.hasRows && !s.hasIDWithoutDigit)
	}
}

// mayBeUnknownHeader reports whether cells, which areNames, are distinct, are capitalized alike, and are either usual
// column names or unlike all earlier rows.
func (s *csvSource) mayBeUnknownHeader(cells []string) bool {
	names := map[string]bool{}
	var capitalizedCount, usualCount int
	for _, cell := range cells {
		if cell = strings.TrimSpace(cell); cell == "" {
			continue
		}
		name := wordSeparators.Replace(strings.ToLower(cell))
		if names[name] {
			return false
		}
		names[name] = true
		if initial, _ := utf8.DecodeRuneInString(cell); unicode.IsUpper(initial) {
			capitalizedCount++
		}
		if usualColumnName.MatchString(cell) {
			usualCount++
		}
	}
	if len(names) < max(2, s.layout.columnCount-len(s.layout.unnamedIndexes)) || len(cells) < s.layout.columnCount ||
		0 < capitalizedCount && capitalizedCount < len(names) {
		return false
	}
	if 2*usualCount > len(names) && usualColumnName.MatchString(cells[s.rows.idIndex]) {
		return true
	}
	return s.hasRows && !s.hasRowOfNames && (!s.hasUnnumberedID || slices.ContainsFunc(cells, s.layout.options.isIDColumn))
}

// isRowOfNames reports whether the cells of a valid row, apart from its ID, have a name in every named column.
func (s *csvSource) isRowOfNames(cells []string) bool {
	for index, cell := range cells {
		isNamed := index < s.layout.columnCount && !slices.Contains(s.layout.unnamedIndexes, index)
		if index != s.rows.idIndex && (isNamed && strings.TrimSpace(cell) == "" || !columnName.MatchString(cell)) {
			return false
		}
	}
	return true
}

func (s *csvSource) isHeaderWithOtherDelimiter(candidate row) bool {
	if len(candidate.cells) >= max(2, s.layout.columnCount) {
		return false
	}
	options := *s.layout.options
	options.Delimiter = 0
	header, delimiter := parseHeader(bytes.TrimLeft(candidate.text, endOfFileMark+byteOrderMark), &options)
	return len(header) > 1 && delimiter != s.rows.delimiter && (areNames(header) || options.areMostlyColumnNames(header))
}

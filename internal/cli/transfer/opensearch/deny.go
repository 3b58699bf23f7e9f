package opensearch

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

// addIndexedDenials adds what OpenSearch has indexed at each deny path to the values of _source, since its filters have used that. It
// differs for a multi-field, an alias, a target of copy_to, a normalizer, a null_value and a number in a string.
func (h *flatHit) addIndexedDenials(hit *hitJSON) error {
	var matchedPaths []string
	_ = json.Unmarshal(hit.MatchedQueries, &matchedPaths, lenientStrings) // Only a hit from a file has another form.
	for _, next := range h.mapping.rules {
		if next.field == fieldDeny {
			if err := h.addDenials(next, hit.Fields[next.path], slices.Contains(matchedPaths, next.path)); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayFillDenyField reports whether the unmapped path is a deny path or one of its origins without the final periods of its names.
// OpenSearch ignores those, except in a flat object.
func (m Mapping) mayFillDenyField(path string) bool {
	if !strings.HasSuffix(path, ".") && !strings.Contains(path, "..") {
		return false
	}
	trimmedPath := strings.Join(strings.FieldsFunc(path, func(r rune) bool { return r == '.' }), ".")
	return slices.ContainsFunc(m.listPaths(fieldDeny), func(denyPath string) bool {
		return denyPath == trimmedPath || slices.Contains(m.denyFields[denyPath].originPaths, trimmedPath)
	})
}

// addDenials reads the origins of a deny path, and indexedList, which is nil or its entry in the hit's fields.
// hasMatched means that the hit has matched the query that is named after the path.
func (h *flatHit) addDenials(deny rule, indexedList jsontext.Value, hasMatched bool) error {
	path, field := deny.path, h.mapping.denyFields[deny.path]
	var indexed, added []jsontext.Value
	if indexedList != nil {
		if err := json.Unmarshal(indexedList, &indexed, lenientStrings); err != nil {
			return fmt.Errorf("%s in the hit's fields: %w", path, err)
		}
	}
	isListed, storedCount, hasNull := map[string]bool{}, 0, false
	for _, origin := range slices.Concat([]string{path}, field.originPaths) {
		storedCount, hasNull = storedCount+len(h.values[origin]), hasNull || h.hasNull[origin]
		for _, value := range h.values[origin] {
			principal, err := formatPrincipal(origin, value)
			if err != nil {
				return err
			} else if origin != path && !isListed[principal] {
				added = append(added, value)
			}
			isListed[principal] = true
		}
	}
	expectedCount := storedCount
	if hasNull && field.hasNullValue {
		expectedCount++
	}
	if field.needsExistsQuery && hasMatched && expectedCount+len(indexed) == 0 {
		return fmt.Errorf("the index has a value at %s for the deny list that _source lacks, as from a copy_to that the mapping no longer has; restore that copy_to", path)
	}
	if field.needsEachValue && len(indexed) < expectedCount {
		return fmt.Errorf("the hit's fields have %d values at %s for the deny list, expected %d", len(indexed), path, expectedCount)
	}
	for _, value := range indexed {
		switch principal, err := formatPrincipal(path, value); {
		case err != nil && (storedCount == 0 || field.hasExcludedOrigin):
			return err
		case err != nil: // A float field has rounded a large integer, which _source has exactly.
		case hasNull && identifier.ValidatePrincipal(path, deny.argument+principal) != nil: // A null_value such as "none" denies nobody.
		case !isListed[principal]:
			added, isListed[principal] = append(added, value), true
		}
	}
	if field.isAnalyzed {
		terms, err := listLowercaseTerms(path, isListed)
		if err != nil {
			return err
		}
		added = append(added, terms...)
	}
	if len(added) > 0 {
		h.indexedDenials[path] = added
	}
	return nil
}

// The standard analyzer does not divide a value that matches all of these. It keeps a period or a colon between two letters,
// and divides at other scripts, such as Han, Kana and Thai. Its Unicode tables are older than Go's, so it also divides at recent letters and marks.
var (
	singleTerm        = regexp.MustCompile(`^(\pL\pM*([.:]\pL\pM*)*|[\p{Nd}_])*$`)
	alphabeticScripts = regexp.MustCompile(`^[\p{Latin}\p{Greek}\p{Cyrillic}\p{Armenian}\p{Georgian}\p{Hebrew}\p{Arabic}\p{Devanagari}\p{Inherited}0-9_.:]*$`)
	stableBlocks      = regexp.MustCompile(`^[\x{0000}-\x{086F}\x{0900}-\x{1AAF}\x{1E00}-\x{1FFF}]*$`)
)

// maxTermBytes is at most the max_token_length of the standard analyzer, at which it divides any value.
const maxTermBytes = 255

// listLowercaseTerms returns the further terms that the standard analyzer derives from principals. It fails for one that it may divide.
func listLowercaseTerms(path string, principals map[string]bool) (terms []jsontext.Value, _ error) {
	for _, principal := range slices.Sorted(maps.Keys(principals)) {
		if len(principal) > maxTermBytes || !singleTerm.MatchString(principal) || !alphabeticScripts.MatchString(principal) || !stableBlocks.MatchString(principal) {
			return nil, fmt.Errorf("the text field %s has %.80q, whose parts may deny several principals; map a keyword field such as %[1]s.keyword, or store one word in each element of an array", path, principal)
		} else if term := strings.ToLower(principal); !principals[term] {
			quoted, _ := jsontext.AppendQuote(nil, term) // singleTerm matches only valid UTF-8.
			terms = append(terms, quoted)
		}
	}
	return terms, nil
}

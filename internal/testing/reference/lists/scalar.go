package lists

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/width"

	"github.com/genswitch/genswitch/api"
)

// The classes of scalars, in the order of a sort.
const (
	literalClass = iota
	numberClass
	timestampClass
	textClass
)

// scalar is a parsed null, bool, json.Number or string.
type scalar struct {
	class int
	// identity is equal for the scalars that a filter takes as equal.
	identity     string
	number       *big.Rat
	instant      time.Time
	text         string // for a timestamp, in UTC and without an offset or trailing zeros
	collationKey []byte
}

var (
	parsedScalars sync.Map
	digitsPattern = regexp.MustCompile(`[0-9]+`)
	yearPattern   = regexp.MustCompile(`^[0-9]{4}`)
)

func listElements(value any) []any {
	if elements, isArray := value.([]any); isArray {
		return elements
	}
	return []any{value}
}

// listScalars returns the elements of value other than null.
func listScalars(value any) []any {
	return slices.DeleteFunc(slices.Clone(listElements(value)), func(element any) bool { return element == nil })
}

func parseScalar(value any) *scalar {
	if known, isKnown := parsedScalars.Load(value); isKnown {
		return known.(*scalar)
	}
	parsed := &scalar{identity: fmt.Sprint(value)}
	switch typed := value.(type) {
	case json.Number:
		parsed.number, _ = new(big.Rat).SetString(string(typed))
		parsed.class, parsed.identity = numberClass, parsed.number.String()
	case string:
		parsed = parseString(typed)
	}
	parsedScalars.Store(value, parsed)
	return parsed
}

// parseString knows only the timestamps of RFC 3339, dates, and ASCII and full-width digits.
func parseString(text string) *scalar {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if instant, err := time.Parse(layout, text); err == nil {
			text = strings.TrimSuffix(instant.UTC().Format("2006-01-02T15:04:05.999999999"), "T00:00:00")
			return &scalar{class: timestampClass, identity: `"` + text, text: text, instant: instant.UTC()}
		}
	}
	padded := digitsPattern.ReplaceAllStringFunc(width.Fold.String(text), func(digits string) string { return fmt.Sprintf("%040s", digits) })
	key := collate.New(language.Und, collate.Loose).KeyFromString(new(collate.Buffer), padded)
	return &scalar{class: textClass, identity: `"` + text, text: text, collationKey: bytes.Clone(key)}
}

// getInstant returns the time that s stands for in a facet with unit.
func (s *scalar) getInstant(unit string) (_ time.Time, isTime bool) {
	if unit == "" && s.class == textClass && yearPattern.MatchString(s.text) {
		// The text counts with the last second that a range orders before it.
		first := time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
		count := sort.Search(int(time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).Unix()-first), func(seconds int) bool {
			order, _ := compareToBound(s, parseString(time.Unix(first+int64(seconds), 0).UTC().Format(time.RFC3339)))
			return order < 0
		})
		return time.Unix(first+int64(count)-1, 0), count > 0
	} else if unit == "" || s.class != numberClass {
		return s.instant, unit == "" && s.class == timestampClass
	}
	seconds, _ := s.number.Float64()
	if unit == api.UnitMilliseconds {
		seconds /= 1000
	}
	return time.Unix(int64(seconds), 0), seconds >= 0 && seconds < 1e10
}

// compareScalars gives the ascending order of a sort.
func compareScalars(left, right *scalar) int {
	switch {
	case left.class != right.class:
		return cmp.Compare(left.class, right.class)
	case left.class == numberClass:
		return left.number.Cmp(right.number)
	case left.class == timestampClass:
		return left.instant.Compare(right.instant)
	}
	return cmp.Or(bytes.Compare(left.collationKey, right.collationKey), strings.Compare(left.identity, right.identity))
}

// compareToBound gives the order of a range, which is bytewise for strings other than timestamps.
func compareToBound(value, bound *scalar) (order int, isComparable bool) {
	if value.class == bound.class && bound.class != textClass {
		return compareScalars(value, bound), true
	}
	if value.class == timestampClass && bound.class == textClass && !periodPattern.MatchString(bound.text) {
		return 0, false
	}
	return strings.Compare(value.text, bound.text),
		min(value.class, bound.class) >= timestampClass && (bound.class == textClass || yearPattern.MatchString(value.text))
}

// periodPattern matches the bounds other than timestamps that apply to timestamps.
var periodPattern = regexp.MustCompile(`^\d{4}(-\d\d)?$`)

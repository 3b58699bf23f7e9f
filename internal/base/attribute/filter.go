package attribute

import (
	"bytes"
	"regexp"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// MaxFilterBytes limits the JSON of a filter.
const MaxFilterBytes = 256 << 10

const (
	// maxAllValues bounds the scans of one attribute's elements.
	maxAllValues  = 100
	operatorNames = "gt, gte, lt, lte, all, exists or not"
)

// Filter is a conjunction of conditions on attributes. It is immutable.
type Filter struct {
	// conditions is sorted by name, as encoded attributes are.
	conditions []condition
	groups     []filterGroup
	// isRelative means that a bound depends on the time of the query.
	isRelative bool
}

// IsRelative reports whether f, which may be nil, depends on the time given to ParseFilter.
func (f *Filter) IsRelative() bool { return f != nil && f.isRelative }

// condition is a conjunction of tests of one attribute. An array counts as its elements, and an absent attribute as none.
type condition struct {
	name []byte
	// Sets and bounds hold normalized scalars. Each of sets is sorted, and must have some element.
	sets [][][]byte
	// One element must be within all bounds.
	bounds []bound
	// hasDateBound excludes strings such as "unknown", which are bytewise above every date.
	hasDateBound bool
	// hasTextBound excludes timestamps, which are all bytewise below a bound such as "yesterday".
	hasTextBound bool
	// exists, unless nil, says whether some element must be other than null.
	exists *bool
	// negated, unless nil, must not hold.
	negated *condition
}

// bound holds if bytes.Compare(scalar, value) is from minOrder to maxOrder.
type bound struct {
	value              []byte
	minOrder, maxOrder int
}

// logicalOperatorPattern matches the names with which other search APIs combine conditions.
var logicalOperatorPattern = regexp.MustCompile(`^[$_]?(?i:or|and|not|bool)$`)

var boundsByOperator = map[string]bound{
	"gt":  {minOrder: 1, maxOrder: 1},
	"gte": {minOrder: 0, maxOrder: 1},
	"lt":  {minOrder: -1, maxOrder: -1},
	"lte": {minOrder: -1, maxOrder: 0},
}

// ParseFilter parses a JSON object whose values are scalars (equals), arrays of scalars (any of) or
// objects of operators. Empty input, null and {} give the nil Filter. Bounds such as now-7d are relative to now,
// and those without an offset are in its time zone.
// Errors are *apierror.Error.
func ParseFilter(json []byte, now time.Time) (*Filter, error) {
	if len(json) > MaxFilterBytes {
		return nil, apierror.New(apierror.TooLarge, "filter has %d bytes, the limit is %d", len(json), MaxFilterBytes)
	}
	return parseDocument(json, "filter", (&filterParser{now: now}).readFilter)
}

func (p *filterParser) readFilter(decoder *jsontext.Decoder) (*Filter, error) {
	filter := &Filter{}
	err := readMembers(decoder, "filter", func(name string) error { return p.readMember(decoder, filter, name) })
	conditions := filter.conditions
	if err != nil || len(conditions)+len(filter.groups) == 0 {
		return nil, err
	}
	slices.SortFunc(conditions, func(a, b condition) int { return bytes.Compare(a.name, b.name) })
	for i := range conditions {
		if err := filter.resolveBounds(&conditions[i], p.now); err != nil {
			return nil, apierror.New(apierror.InvalidRequest, "filter.%s: %v", conditions[i].name, err)
		}
	}
	return filter, nil
}

// resolveBounds replaces the relative times in the bounds of c by timestamps, and normalizes all bounds.
func (f *Filter) resolveBounds(c *condition, now time.Time) error {
	for ; c != nil; c = c.negated {
		for i, bound := range c.bounds {
			if bound.value[0] == tagString && relativePrefixPattern.Match(bound.value[1:]) {
				if err := bound.resolveRelativeTime(now); err != nil {
					return err
				}
				f.isRelative = true
			} else if bound.value[0] == tagString && now.Location() != time.UTC {
				bound.resolveLocalTime(now.Location())
			}
			c.bounds[i] = bound
			c.bounds[i].value = normalizeScalar(bound.value, new(instantBuffer))
			c.hasDateBound = c.hasDateBound || startsWithDate(bound.value)
			c.hasTextBound = c.hasTextBound || bound.value[0] == tagString && !timestampStartPattern.Match(bound.value[1:])
		}
	}
	return nil
}

// UseVersion2Bounds makes every bound of f, which may be nil, apply to timestamps, as at cluster version 2. It must precede every other use of f.
func (f *Filter) UseVersion2Bounds() {
	if f == nil {
		return
	}
	for i := range f.conditions {
		for c := &f.conditions[i]; c != nil; c = c.negated {
			c.hasTextBound = false
		}
	}
	for _, group := range f.groups {
		for _, member := range group.members {
			member.UseVersion2Bounds()
		}
	}
}

func (c *condition) readValue(decoder *jsontext.Decoder, field, name string, allowsNot bool) error {
	switch decoder.PeekKind() {
	case '{':
		field, isEmpty := field+"."+name, true
		err := readMembers(decoder, field, func(operator string) error {
			if _, isBound := boundsByOperator[operator]; decoder.PeekKind() == 'n' && (isBound || operator == "exists" || operator == "all") {
				return decoder.SkipValue()
			}
			isEmpty = false
			return c.readOperator(decoder, field, operator, allowsNot)
		})
		if err == nil && isEmpty {
			err = apierror.New(apierror.InvalidRequest, "%s is an empty object, expected %s", field, operatorNames)
		}
		return err
	case '[':
		set, err := readSet(decoder, field, name)
		c.sets = [][][]byte{set}
		return err
	default:
		scalar, err := readScalar(decoder, field, name)
		c.sets = [][][]byte{{normalizeScalar(scalar, new(instantBuffer))}}
		return err
	}
}

func readSet(decoder *jsontext.Decoder, field, name string) (set [][]byte, err error) {
	err = readElements(decoder, field, name, func(element []byte) bool {
		set = append(set, normalizeScalar(element, new(instantBuffer)))
		return true
	})
	slices.SortFunc(set, bytes.Compare)
	return slices.CompactFunc(set, bytes.Equal), err
}

func (c *condition) readOperator(decoder *jsontext.Decoder, field, operator string, allowsNot bool) error {
	switch kind := decoder.PeekKind(); operator {
	case "not":
		if !allowsNot {
			return apierror.New(apierror.InvalidRequest, "%s has another not, which cannot be nested", field)
		}
		c.negated = &condition{}
		return c.negated.readValue(decoder, field, operator, false)
	case "exists":
		if kind != 't' && kind != 'f' {
			return apierror.New(apierror.InvalidRequest, "%s.exists must be true or false", field)
		}
		c.exists = new(kind == 't')
		return decoder.SkipValue()
	case "all":
		if kind != '[' {
			return apierror.New(apierror.InvalidRequest, "%s.all must be an array of scalars", field)
		}
		set, err := readSet(decoder, field, operator)
		if len(set) > maxAllValues {
			return apierror.New(apierror.InvalidRequest, "%s.all has %d values, the limit is %d", field, len(set), maxAllValues)
		}
		c.sets = slices.Collect(slices.Chunk(set, 1))
		return err
	default:
		return c.readBound(decoder, field, operator)
	}
}

func (c *condition) readBound(decoder *jsontext.Decoder, field, operator string) (err error) {
	parsed, ok := boundsByOperator[operator]
	if !ok {
		return apierror.New(apierror.InvalidRequest, "%s has the unknown field %q, expected %s", field, operator, operatorNames)
	}
	if parsed.value, err = readScalar(decoder, field, operator); err != nil {
		return err
	}
	c.bounds = append(c.bounds, parsed)
	if !areComparable(parsed.value, c.bounds[0].value) {
		return apierror.New(apierror.InvalidRequest, "%s.%s: the bounds of a range must be all numbers or all strings", field, operator)
	}
	return nil
}

// areComparable reports whether a and b are both numbers or both strings.
func areComparable(a, b []byte) bool {
	return isNumber(a) && isNumber(b) || a[0] == tagString && b[0] == tagString
}

func isNumber(scalar []byte) bool { return scalar[0] >= tagNegative && scalar[0] <= tagPositive }

// matchesValue takes nil for an absent attribute.
func (c *condition) matchesValue(value []byte, buffer *instantBuffer) bool {
	for _, set := range c.sets {
		isInSet := func(scalar []byte) bool {
			_, found := slices.BinarySearchFunc(set, normalizeScalar(scalar, buffer), bytes.Compare)
			return found
		}
		if !hasElement(value, isInSet) {
			return false
		}
	}
	isWithinBounds := func(scalar []byte) bool { return c.isWithinBounds(normalizeScalar(scalar, buffer)) }
	return (c.bounds == nil || hasElement(value, isWithinBounds)) &&
		(c.exists == nil || *c.exists == hasElement(value, func(scalar []byte) bool { return scalar[0] != tagNull })) &&
		(c.negated == nil || !c.negated.matchesValue(value, buffer))
}

func hasElement(value []byte, isAccepted func(scalar []byte) bool) bool {
	if len(value) == 0 || value[0] != tagArray {
		return len(value) > 0 && isAccepted(value)
	}
	for element, rest := cutField(value[1:]); element != nil; element, rest = cutField(rest) {
		if isAccepted(element) {
			return true
		}
	}
	return false
}

func (c *condition) isWithinBounds(scalar []byte) bool {
	for _, bound := range c.bounds {
		if order := bytes.Compare(scalar, bound.value); order < bound.minOrder || order > bound.maxOrder {
			return false
		}
	}
	return areComparable(scalar, c.bounds[0].value) && (!c.hasDateBound || startsWithYear(scalar)) &&
		(!c.hasTextBound || !isNormalizedTimestamp(scalar[1:]))
}

package attribute

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// MaxFilterBytes limits the JSON of a filter.
const MaxFilterBytes = 256 << 10

// Filter is a conjunction of conditions on attributes. It is immutable.
type Filter struct {
	// conditions is sorted by name, as encoded attributes are.
	conditions []condition
}

// condition holds for a scalar that is within all bounds or, if there are none, is one of values.
type condition struct {
	name []byte
	// values is sorted.
	values [][]byte
	bounds []bound
}

// bound holds if bytes.Compare(scalar, value) is from minOrder to maxOrder.
type bound struct {
	value              []byte
	minOrder, maxOrder int
}

var boundsByOperator = map[string]bound{
	"gt":  {minOrder: 1, maxOrder: 1},
	"gte": {minOrder: 0, maxOrder: 1},
	"lt":  {minOrder: -1, maxOrder: -1},
	"lte": {minOrder: -1, maxOrder: 0},
}

// ParseFilter parses a JSON object whose values are scalars (equals), arrays of scalars (any of) or
// ranges. Empty input, null and {} give the nil Filter. Errors are *apierror.Error.
func ParseFilter(json []byte) (*Filter, error) {
	if len(json) > MaxFilterBytes {
		return nil, apierror.New(apierror.TooLarge, "filter has %d bytes, the limit is %d", len(json), MaxFilterBytes)
	}
	return parseDocument(json, "filter", readFilter)
}

func readFilter(decoder *jsontext.Decoder) (*Filter, error) {
	var conditions []condition
	err := readMembers(decoder, "filter", func(name string) (err error) {
		parsed := condition{name: []byte(name)}
		switch decoder.PeekKind() {
		case '{':
			parsed.bounds, err = readBounds(decoder, "filter."+name)
		case '[':
			err = readElements(decoder, "filter", name, func(element []byte) bool {
				parsed.values = append(parsed.values, element)
				return true
			})
			slices.SortFunc(parsed.values, bytes.Compare)
		default:
			parsed.values = make([][]byte, 1)
			parsed.values[0], err = readScalar(decoder, "filter", name)
		}
		conditions = append(conditions, parsed)
		return err
	})
	if err != nil || len(conditions) == 0 {
		return nil, err
	}
	slices.SortFunc(conditions, func(a, b condition) int { return bytes.Compare(a.name, b.name) })
	return &Filter{conditions}, nil
}

func readBounds(decoder *jsontext.Decoder, field string) ([]bound, error) {
	var bounds []bound
	err := readMembers(decoder, field, func(operator string) (err error) {
		parsed, ok := boundsByOperator[operator]
		if !ok {
			return apierror.New(apierror.InvalidRequest, "%s has the unknown field %q, expected gt, gte, lt or lte", field, operator)
		}
		if parsed.value, err = readScalar(decoder, field, operator); err != nil {
			return err
		}
		bounds = append(bounds, parsed)
		if !areComparable(parsed.value, bounds[0].value) {
			return apierror.New(apierror.InvalidRequest, "%s.%s: the bounds of a range must be all numbers or all strings", field, operator)
		}
		return nil
	})
	if err == nil && len(bounds) == 0 {
		err = apierror.New(apierror.InvalidRequest, "%s is an empty range, expected gt, gte, lt or lte", field)
	}
	return bounds, err
}

// areComparable reports whether a and b are both numbers or both strings.
func areComparable(a, b []byte) bool {
	return isNumber(a) && isNumber(b) || a[0] == tagString && b[0] == tagString
}

func isNumber(scalar []byte) bool { return scalar[0] >= tagNegative && scalar[0] <= tagPositive }

// Matches reports whether the encoded attributes satisfy every condition. An absent attribute
// satisfies none. The nil Filter matches everything. Matches does not allocate.
func (f *Filter) Matches(encoded []byte) bool {
	if f == nil {
		return true
	}
	for conditions := f.conditions; len(conditions) > 0; {
		var name, value []byte
		name, encoded = cutField(encoded)
		if value, encoded = cutField(encoded); value == nil {
			return false
		}
		if order := bytes.Compare(name, conditions[0].name); order == 0 && conditions[0].matchesValue(value) {
			conditions = conditions[1:]
		} else if order >= 0 {
			return false
		}
	}
	return true
}

func (c *condition) matchesValue(value []byte) bool {
	if value[0] != tagArray {
		return c.matchesScalar(value)
	}
	for element, rest := cutField(value[1:]); element != nil; element, rest = cutField(rest) {
		if c.matchesScalar(element) {
			return true
		}
	}
	return false
}

func (c *condition) matchesScalar(scalar []byte) bool {
	if c.bounds == nil {
		_, found := slices.BinarySearchFunc(c.values, scalar, bytes.Compare)
		return found
	}
	for _, bound := range c.bounds {
		if order := bytes.Compare(scalar, bound.value); order < bound.minOrder || order > bound.maxOrder {
			return false
		}
	}
	return areComparable(scalar, c.bounds[0].value)
}

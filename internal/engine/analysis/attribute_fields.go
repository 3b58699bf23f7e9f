package analysis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

// maxFieldCount bounds the indexes that one query looks its words up in.
const maxFieldCount = 16

// AttributeField is an attribute whose values a query matches as text.
type AttributeField struct {
	Name  string
	Boost float64
}

// fieldsJSON is the wire form of Scheme.Fields. An empty one, unlike nil, replaces those of an enclosing scheme.
type fieldsJSON map[string]fieldJSON

type fieldJSON struct {
	Boost *float64 `json:"boost"`
}

func parseFields(wire fieldsJSON) (fields []AttributeField, _ error) {
	if len(wire) > maxFieldCount {
		return nil, fmt.Errorf("scheme.fields has %d entries, expected at most %d", len(wire), maxFieldCount)
	}
	for _, name := range slices.Sorted(maps.Keys(wire)) {
		boost := getOrDefault(wire[name].Boost, 1)
		if err := cmp.Or(identifier.Validate("a name in scheme.fields", name), checkRange("fields."+name+".boost", boost, 0, maxTitleBoost)); err != nil {
			return nil, err
		}
		fields = append(fields, AttributeField{name, max(boost, 0)}) // max turns negative zero into zero.
	}
	return fields, nil
}

// formatFields returns nil only if neither fields nor the enclosingFields that they replace have an element.
func formatFields(fields, enclosingFields []AttributeField) fieldsJSON {
	if len(fields)+len(enclosingFields) == 0 {
		return nil
	}
	wire := fieldsJSON{}
	for _, field := range fields {
		wire[field.Name] = fieldJSON{&field.Boost}
	}
	return wire
}

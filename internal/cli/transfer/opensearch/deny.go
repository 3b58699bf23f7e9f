package opensearch

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// exactTypes are the types of field whose doc values are exactly the terms that a filter matches.
var exactTypes = []string{"keyword", "byte", "short", "integer", "long", "unsigned_long"}

// fieldMapping is the definition of a field in the index.
type fieldMapping struct {
	Type        string                    `json:"type"`
	AliasTarget string                    `json:"path"`
	MultiFields map[string]jsontext.Value `json:"fields"`
	DocValues   *bool                     `json:"doc_values"`
	Normalizer  string                    `json:"normalizer"`
	// Only a derived field has Script.
	Script any `json:"script"`
}

// readFieldMappings returns the fields by their dotted paths. Unlike _mapping, its endpoint needs only the permission read.
func (x *Index) readFieldMappings(ctx context.Context) (map[string]fieldMapping, error) {
	var indexes map[string]struct {
		Mappings map[string]struct {
			ByLeafName map[string]fieldMapping `json:"mapping"`
		} `json:"mappings"`
	}
	err := x.callWithRetries(ctx, http.MethodGet, "_mapping/field/*", nil, nil, &indexes)
	mappingByPath := map[string]fieldMapping{}
	for _, index := range indexes {
		for path, field := range index.Mappings {
			for _, mapping := range field.ByLeafName {
				mappingByPath[path] = mapping
			}
		}
	}
	return mappingByPath, err
}

// resolveDenyPaths fails unless the doc values of a hit show all that the index has at each deny path.
// It returns mapping with the path of _source that fills each.
func (x *Index) resolveDenyPaths(ctx context.Context, mapping Mapping) (Mapping, error) {
	if len(mapping.ListDenyPaths()) == 0 {
		return mapping, nil
	}
	mappingByPath, err := x.readFieldMappings(ctx)
	if err != nil {
		return mapping, err
	}
	mapping.rules = slices.Clone(mapping.rules)
	for index, next := range mapping.rules {
		if next.field != fieldDeny {
			continue
		}
		target := cmp.Or(mappingByPath[next.path].AliasTarget, next.path)
		definition, isKnown := mappingByPath[target]
		if !isKnown {
			return mapping, fmt.Errorf("index %q has no field %q for the deny list", x.Name, next.path)
		}
		isNested, err := x.isFieldNested(ctx, target)
		if err != nil {
			return mapping, err
		} else if cause := definition.explainInexactDocValues(isNested); cause != "" {
			return mapping, fmt.Errorf("the deny list cannot be read from %q of index %q, which %s; map a keyword or integer field with doc values, such as %[1]s.keyword",
				next.path, x.Name, cause)
		}
		// A multi-field has no doc values for the documents from before its definition.
		if end := strings.LastIndexByte(target, '.'); end >= 0 && mappingByPath[target[:end]].MultiFields[target[end+1:]] != nil {
			target = target[:end]
		}
		mapping.rules[index].path = target
	}
	mapping.indexPaths()
	return mapping, nil
}

// explainInexactDocValues returns "" if a filter on the field matches exactly the doc values of a hit.
func (m fieldMapping) explainInexactDocValues(isNested bool) string {
	switch {
	case !slices.Contains(exactTypes, m.Type):
		return "has the type " + m.Type
	case m.Script != nil:
		return "is derived"
	case m.DocValues != nil && !*m.DocValues:
		return "has no doc values"
	case m.Normalizer != "":
		return "has a normalizer, so it also denies other spellings of a principal"
	case isNested:
		return "is nested"
	}
	return ""
}

func (x *Index) isFieldNested(ctx context.Context, path string) (isNested bool, _ error) {
	// The keys are the field and the objects around it, and then their types.
	var capabilities struct {
		Fields map[string]map[string]jsontext.Value `json:"fields"`
	}
	err := x.callWithRetries(ctx, http.MethodGet, "_field_caps", url.Values{"fields": {path}}, nil, &capabilities)
	for name, types := range capabilities.Fields {
		isNested = isNested || types["nested"] != nil && isAtOrBelow(path, name)
	}
	return isNested, err
}

// addDocValues adds the doc values of each deny path to its values in _source, which lack those of copy_to and null_value.
func (h *flatHit) addDocValues(listByPath map[string]jsontext.Value) error {
	for _, path := range h.mapping.ListDenyPaths() {
		if list := listByPath[path]; list != nil {
			var values []jsontext.Value
			if err := json.Unmarshal(list, &values, lenientStrings); err != nil {
				return fmt.Errorf("%s in the hit's fields: %w", path, err)
			}
			h.values[path] = append(h.values[path], values...)
		}
	}
	return nil
}

// mayFillDenyField reports whether the unmapped path is a deny path without the final periods of its names, which OpenSearch ignores.
func (m Mapping) mayFillDenyField(path string) bool {
	if !strings.HasSuffix(path, ".") && !strings.Contains(path, "..") {
		return false
	}
	trimmedPath := strings.Join(strings.FieldsFunc(path, func(r rune) bool { return r == '.' }), ".")
	return slices.ContainsFunc(m.rulesByPath[trimmedPath], func(next rule) bool { return next.field == fieldDeny })
}

package opensearch

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// docValueTypes are the types of field whose doc values can be principals.
var docValueTypes = []string{"keyword", "boolean", "byte", "short", "integer", "long", "unsigned_long", "half_float", "float", "double", "scaled_float"}

// The terms of any further type cannot be read. An object and a runtime field have the empty type.
var analyzedTypes, verbatimTypes = []string{"text", "match_only_text"}, []string{"", "wildcard", "flat_object", "flattened"}

// denyField says how to read all that an index has at a deny path. The zero value reads only that path of _source.
type denyField struct {
	// originPaths are the other paths of _source that fill the field.
	originPaths []string
	// parameter is the search parameter that returns the indexed values, if there is one. The parameter fields can omit some.
	parameter string
	// hasExcludedOrigin is true if _source can lack values of the field.
	hasExcludedOrigin bool
	// needsEachValue is true if the field changes its values, and only the parameter fields returns the results.
	needsEachValue, hasNullValue bool
	// needsExistsQuery is true if a hit shows only _source, although the field keeps the values of a copy_to that the mapping has lost.
	needsExistsQuery bool
	// isAnalyzed is true if the standard analyzer divides and lowercases the values.
	isAnalyzed bool
}

// fieldMapping is the definition of a field in the index.
type fieldMapping struct {
	Type        string                    `json:"type"`
	AliasTarget string                    `json:"path"`
	CopyTo      []string                  `json:"copy_to"`
	MultiFields map[string]jsontext.Value `json:"fields"`
	DocValues   *bool                     `json:"doc_values"`
	Normalizer  string                    `json:"normalizer"`
	NullValue   any                       `json:"null_value"`
	Analyzer    string                    `json:"analyzer"`
	// Only a derived field has Script.
	Script any `json:"script"`
	// Only the field _source has Includes and Excludes.
	Includes []string `json:"includes"`
	Excludes []string `json:"excludes"`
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

// resolveDenyPaths returns mapping with the denyField of each deny path. It fails if the index has no such field, or if its values cannot be read.
func (x *Index) resolveDenyPaths(ctx context.Context, mapping Mapping, settings indexSettings) (Mapping, error) {
	if len(mapping.ListDenyPaths()) == 0 {
		return mapping, nil
	}
	mappingByPath, err := x.readFieldMappings(ctx)
	if err != nil {
		return mapping, err
	}
	mapping.denyFields = map[string]denyField{}
	for _, path := range mapping.ListDenyPaths() {
		target := cmp.Or(mappingByPath[path].AliasTarget, path)
		isNested, isFlat, err := x.inspectDenyField(ctx, target)
		if err != nil {
			return mapping, err
		}
		origins, definition := listOrigins(mappingByPath, target), mappingByPath[target]
		analyzer := settings.resolveAnalyzer(definition.Analyzer)
		field := denyField{
			originPaths:       slices.DeleteFunc(slices.Clone(origins), func(origin string) bool { return origin == path }),
			hasExcludedOrigin: slices.ContainsFunc(origins, mappingByPath["_source"].excludesPath),
			hasNullValue:      definition.NullValue != nil,
			isAnalyzed:        slices.Contains(analyzedTypes, definition.Type) && analyzer != keywordAnalyzer,
		}
		switch isScalar := slices.Contains(docValueTypes, definition.Type); {
		case !isScalar && !slices.Contains(slices.Concat(analyzedTypes, verbatimTypes), definition.Type):
			return mapping, fmt.Errorf("the deny list cannot be read from %q of index %q, whose type is %s", path, x.Name, definition.Type)
		case field.isAnalyzed && analyzer != standardAnalyzer:
			return mapping, fmt.Errorf("the deny list cannot be read from %q of index %q, whose analyzer may derive other terms; map a keyword field, such as %[1]s.keyword", path, x.Name)
		case isFlat && isInDerivingField(mappingByPath, target):
			return mapping, fmt.Errorf("the deny list cannot be read from %q of index %q: the hits lack the results of its object's normalizer or null_value", path, x.Name)
		case definition.Script != nil:
			field.parameter = "fields"
		case isScalar && !isNested && (definition.DocValues == nil || *definition.DocValues):
			field.parameter = "docvalue_fields"
		case field.hasExcludedOrigin:
			return mapping, fmt.Errorf("the deny list cannot be read from %q of index %q: _source omits its values, and the hits have no doc values for it", path, x.Name)
		case !isFlat:
			field.parameter = "fields"
			field.needsExistsQuery = !isNested && definition.Type != ""
			field.needsEachValue = isScalar && definition.Type != "keyword" || definition.derivesValues()
		}
		mapping.denyFields[path] = field
	}
	mapping.indexPaths()
	return mapping, nil
}

func (m fieldMapping) derivesValues() bool { return m.Normalizer != "" || m.NullValue != nil }

// isInDerivingField reports whether path is at or below a field that derivesValues.
func isInDerivingField(mappingByPath map[string]fieldMapping, path string) bool {
	for name, definition := range mappingByPath {
		if definition.derivesValues() && isAtOrBelow(path, name) {
			return true
		}
	}
	return false
}

// listOrigins returns the paths of _source whose values the field at path receives.
func listOrigins(mappingByPath map[string]fieldMapping, path string) []string {
	if end := strings.LastIndexByte(path, '.'); end >= 0 && mappingByPath[path[:end]].MultiFields[path[end+1:]] != nil {
		return listOrigins(mappingByPath, path[:end])
	}
	origins := []string{path}
	for _, origin := range slices.Sorted(maps.Keys(mappingByPath)) {
		if origin != path && slices.Contains(mappingByPath[origin].CopyTo, path) {
			origins = append(origins, origin)
		}
	}
	return origins
}

// excludesPath requires the mapping of _source.
func (m fieldMapping) excludesPath(path string) bool {
	matchesPath := func(pattern string) bool {
		return regexp.MustCompile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + `(\.|$)`).MatchString(path)
	}
	return slices.ContainsFunc(m.Excludes, matchesPath) || len(m.Includes) > 0 && !slices.ContainsFunc(m.Includes, matchesPath)
}

// inspectDenyField reports the kinds of object that path is in. It fails if the index has no field there.
func (x *Index) inspectDenyField(ctx context.Context, path string) (isNested, isFlat bool, _ error) {
	// The keys are the field and the objects around it, and then their types.
	var capabilities struct {
		Fields map[string]map[string]jsontext.Value `json:"fields"`
	}
	if err := x.callWithRetries(ctx, http.MethodGet, "_field_caps", url.Values{"fields": {path}}, nil, &capabilities); err != nil {
		return false, false, err
	}
	for name, types := range capabilities.Fields {
		isNested = isNested || types["nested"] != nil && isAtOrBelow(path, name)
	}
	types := capabilities.Fields[path]
	isKnown := types != nil
	// Every path below such an object counts as a field, even a misspelled one, and the parameter fields returns the whole object for it.
	if isFlat = types["flat_object"] != nil || types["flattened"] != nil; isFlat {
		query := object{"exists": object{"field": path}}
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(capabilities.Fields))) {
			if capabilities.Fields[name]["nested"] != nil && isAtOrBelow(path, name) {
				query = object{"nested": object{"path": name, "query": query}}
			}
		}
		hits, err := x.searchHits(ctx, url.Values{}, object{"query": query, "size": 1, "_source": false, "track_total_hits": false})
		if err != nil {
			return false, false, err
		}
		isKnown = len(hits) > 0
	}
	if !isKnown {
		return false, false, fmt.Errorf("index %q has no field %q for the deny list", x.Name, path)
	}
	return isNested, isFlat, nil
}

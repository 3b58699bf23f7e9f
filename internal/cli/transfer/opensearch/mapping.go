// Package opensearch reads the hits of an OpenSearch or Elasticsearch index, and converts them to documents.
package opensearch

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The fields of a document.
const (
	fieldID         = "id"
	fieldOrg        = "org"
	fieldVersion    = "version"
	fieldTitle      = "title"
	fieldBody       = "body"
	fieldAllow      = "allow"
	fieldDeny       = "deny"
	fieldAttributes = "attributes"
	fieldIgnored    = "-"
)

// rule sends the values at one path of a hit to a field of the document.
type rule struct {
	path, field string
	// argument is an attribute's name, or the prefix of each principal.
	argument string
}

// Mapping says which values of a hit form a document. It is immutable.
type Mapping struct {
	rules []rule
	paths map[string]bool
	// explicitCount is the number of rules, at the start, that are no defaults.
	explicitCount int
}

// ParseMapping reads rules of the form PATH=FIELD. The ID, the title and the body default to _id, title and body.
func ParseMapping(texts []string) (Mapping, error) {
	mapping := Mapping{paths: map[string]bool{}, explicitCount: len(texts)}
	for _, text := range texts {
		next, isValid := parseRule(text)
		if !isValid {
			return Mapping{}, fmt.Errorf("%q is not PATH=FIELD, where FIELD is id, org, version, title, body, attributes.NAME, -, "+
				"or allow or deny with an optional :user or :group", text)
		}
		mapping.rules, mapping.paths[next.path] = append(mapping.rules, next), true
	}
	for _, next := range []rule{{path: "_id", field: fieldID}, {path: fieldTitle, field: fieldTitle}, {path: fieldBody, field: fieldBody}} {
		if !mapping.paths[next.path] && len(mapping.listPaths(next.field)) == 0 {
			mapping.rules, mapping.paths[next.path] = append(mapping.rules, next), true
		}
	}
	return mapping, nil
}

func parseRule(text string) (_ rule, isValid bool) {
	path, field, _ := strings.Cut(text, "=")
	path, field = strings.TrimSpace(path), strings.TrimSpace(field)
	if name, isAttribute := strings.CutPrefix(field, fieldAttributes+"."); isAttribute {
		return rule{path, fieldAttributes, name}, path != "" && name != ""
	} else if list, kind, hasKind := strings.Cut(field, ":"); hasKind {
		return rule{path, list, kind + ":"}, path != "" && (list == fieldAllow || list == fieldDeny) && (kind == "user" || kind == "group")
	}
	return rule{path: path, field: field}, path != "" && slices.Contains([]string{fieldID, fieldOrg, fieldVersion, fieldTitle, fieldBody, fieldAllow, fieldDeny, fieldIgnored}, field)
}

func (m Mapping) listPaths(field string) (paths []string) {
	for _, next := range m.rules {
		if next.field == field {
			paths = append(paths, next.path)
		}
	}
	return paths
}

// isImported reports whether a rule other than one that ignores it names path.
func (m Mapping) isImported(path string) bool {
	return slices.ContainsFunc(m.rules, func(next rule) bool { return next.field != fieldIgnored && next.path == path })
}

func (m Mapping) importsBelow(path string) bool {
	return slices.ContainsFunc(m.rules, func(next rule) bool { return next.field != fieldIgnored && isBelow(next.path, path) })
}

func isBelow(path, parent string) bool { return strings.HasPrefix(path, parent+".") }

// ListDenyPaths returns the paths of the deny list. If one is misspelled, every document loses a restriction.
func (m Mapping) ListDenyPaths() []string { return m.listPaths(fieldDeny) }

// ComparePaths returns the paths of countByPath that no rule names, and those of the explicit rules that it lacks.
func (m Mapping) ComparePaths(countByPath map[string]int64) (unmapped, missing []string) {
	unmapped = slices.DeleteFunc(slices.Sorted(maps.Keys(countByPath)), func(path string) bool {
		return m.paths[path] || slices.ContainsFunc(m.listPaths(fieldIgnored), func(ignored string) bool { return isBelow(path, ignored) })
	})
	for _, next := range m.rules[:m.explicitCount] {
		if countByPath[next.path] == 0 && next.field != fieldIgnored && !slices.Contains(missing, next.path) {
			missing = append(missing, next.path)
		}
	}
	return unmapped, missing
}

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
	// importedPaths are those of the rules that ignore nothing, and their origins. skippedPaths are ignored, and have no imported path at or below them.
	importedPaths, skippedPaths map[string]bool
	// explicitCount is the number of rules, at the start, that are no defaults.
	explicitCount int
	// denyFields has an entry for each deny path if the hits come from an index.
	denyFields map[string]denyField
}

// ParseMapping reads rules of the form PATH=FIELD. The ID, the title and the body default to _id, title and body.
func ParseMapping(texts []string) (Mapping, error) {
	mapping := Mapping{explicitCount: len(texts)}
	for _, text := range texts {
		next, isValid := parseRule(text)
		if !isValid {
			return Mapping{}, fmt.Errorf("%q is not PATH=FIELD, where FIELD is id, org, version, title, body, attributes.NAME, -, "+
				"or allow or deny with an optional :user or :group", text)
		}
		if index := slices.IndexFunc(mapping.rules, next.conflictsWith); index >= 0 {
			return Mapping{}, fmt.Errorf("%q and %q both set a field that has one path", texts[index], text)
		}
		mapping.rules = append(mapping.rules, next)
	}
	for _, next := range []rule{{path: "_id", field: fieldID}, {path: fieldTitle, field: fieldTitle}, {path: fieldBody, field: fieldBody}} {
		if !slices.ContainsFunc(mapping.rules[:mapping.explicitCount], next.isReplacedBy) {
			mapping.rules = append(mapping.rules, next)
		}
	}
	mapping.indexPaths()
	return mapping, nil
}

// indexPaths replaces importedPaths and skippedPaths.
func (m *Mapping) indexPaths() {
	m.importedPaths, m.skippedPaths = map[string]bool{}, map[string]bool{}
	for _, next := range m.rules {
		if next.field != fieldIgnored {
			m.importedPaths[next.path] = true
		}
		for _, origin := range m.denyFields[next.path].originPaths {
			m.importedPaths[origin] = true
		}
	}
	imported := slices.Collect(maps.Keys(m.importedPaths))
	for _, ignored := range m.listPaths(fieldIgnored) {
		m.skippedPaths[ignored] = !slices.ContainsFunc(imported, func(path string) bool { return isAtOrBelow(path, ignored) })
	}
}

func (r rule) conflictsWith(other rule) bool {
	return r.field == other.field && r.argument == other.argument && r.path != other.path &&
		slices.Contains([]string{fieldID, fieldOrg, fieldVersion, fieldAttributes}, r.field)
}

// isReplacedBy reports whether explicit fills the field of the default r, ignores its path, or moves its text to the other field of text.
func (r rule) isReplacedBy(explicit rule) bool {
	isText := func(field string) bool { return field == fieldTitle || field == fieldBody }
	return explicit.field == r.field || explicit.path == r.path && (explicit.field == fieldIgnored || isText(r.field) && isText(explicit.field))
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

func isAtOrBelow(path, parent string) bool { return strings.HasPrefix(path+".", parent+".") }

// ListDenyPaths returns the paths of the deny list. If one is misspelled, every document loses a restriction.
func (m Mapping) ListDenyPaths() []string { return m.listPaths(fieldDeny) }

// ComparePaths returns the paths of countByPath that no rule names, and those of the explicit rules that it lacks.
func (m Mapping) ComparePaths(countByPath map[string]int64) (unmapped, missing []string) {
	unmapped = slices.DeleteFunc(slices.Sorted(maps.Keys(countByPath)), func(path string) bool {
		return m.importedPaths[path] || slices.ContainsFunc(m.listPaths(fieldIgnored), func(ignored string) bool { return isAtOrBelow(path, ignored) })
	})
	for _, next := range m.rules[:m.explicitCount] {
		if countByPath[next.path] == 0 && next.field != fieldIgnored && !slices.Contains(missing, next.path) {
			missing = append(missing, next.path)
		}
	}
	return unmapped, missing
}

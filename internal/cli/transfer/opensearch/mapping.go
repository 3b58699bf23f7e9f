// Package opensearch reads the hits of an OpenSearch or Elasticsearch index, and converts them to documents.
package opensearch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/document"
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
	fieldSections   = "sections"
	fieldIgnored    = "-"
)

// rule sends the values at one path of a hit to a field of the document.
type rule struct {
	// expression is the PATH of the rule, and path has the dotted names at which _source has its values.
	expression, path, field string
	selectors               []selector
	// argument is an attribute's name, or the prefix of each principal.
	argument string
	// section, if set, names the section whose text or list field is.
	section string
}

// Mapping says which values of a hit form a document. It is immutable.
type Mapping struct {
	rules []rule
	// rulesByPath has the rules that ignore nothing.
	rulesByPath map[string][]rule
	// skippedPaths are ignored, and have no imported path at or below them.
	skippedPaths map[string]bool
	// memberMappings read what the selectors test in the objects at a path.
	memberMappings map[string]Mapping
	// explicitCount is the number of rules, at the start, that are no defaults.
	explicitCount int
}

// ParseMapping reads rules of the form PATH=FIELD. The ID, the title and the body default to _id, title and body.
func ParseMapping(texts []string) (Mapping, error) {
	mapping := Mapping{explicitCount: len(texts)}
	for _, text := range texts {
		next, isValid := parseRule(text)
		if !isValid {
			return Mapping{}, fmt.Errorf("%q is not PATH=FIELD, where FIELD is id, org, version, title, body, attributes.NAME, sections.NAME, -, "+
				"or allow, deny, sections.NAME.allow or sections.NAME.deny with an optional :user or :group; unless FIELD is deny or -, PATH may select objects, as in comments[public=true].text", text)
		}
		if index := slices.IndexFunc(mapping.rules, next.conflictsWith); index >= 0 {
			return Mapping{}, fmt.Errorf("%q and %q both set a field that has one path", texts[index], text)
		}
		mapping.rules = append(mapping.rules, next)
	}
	for _, next := range []rule{newRule("_id", fieldID), newRule(fieldTitle, fieldTitle), newRule(fieldBody, fieldBody)} {
		if !slices.ContainsFunc(mapping.rules[:mapping.explicitCount], next.isReplacedBy) {
			mapping.rules = append(mapping.rules, next)
		}
	}
	mapping.indexPaths()
	return mapping, nil
}

func newRule(path, field string) rule { return rule{expression: path, path: path, field: field} }

// indexPaths derives the maps of m from its rules.
func (m *Mapping) indexPaths() {
	m.rulesByPath, m.skippedPaths, m.memberMappings = map[string][]rule{}, map[string]bool{}, map[string]Mapping{}
	for _, next := range m.rules {
		if next.field != fieldIgnored {
			m.rulesByPath[next.path] = append(m.rulesByPath[next.path], next)
		}
		for _, condition := range next.selectors {
			if condition.memberPath != "" {
				members := m.memberMappings[condition.objectPath]
				// Like a deny list, a member has the values of all its elements.
				members.rules = append(members.rules, newRule(condition.memberPath, fieldDeny))
				members.indexPaths()
				m.memberMappings[condition.objectPath] = members
			}
		}
	}
	imported := slices.Collect(maps.Keys(m.rulesByPath))
	for _, ignored := range m.listPaths(fieldIgnored) {
		m.skippedPaths[ignored] = !slices.ContainsFunc(imported, func(path string) bool { return isAtOrBelow(path, ignored) })
	}
}

func (r rule) conflictsWith(other rule) bool {
	return r.field == other.field && r.argument == other.argument && r.expression != other.expression &&
		slices.Contains([]string{fieldID, fieldOrg, fieldVersion, fieldAttributes}, r.field)
}

// isReplacedBy reports whether explicit fills the field of the default r, ignores its path, or moves its text to another field of text.
func (r rule) isReplacedBy(explicit rule) bool {
	isText := func(field string) bool { return field == fieldTitle || field == fieldBody || field == fieldSections }
	return explicit.field == r.field || explicit.path == r.path && (explicit.field == fieldIgnored || isText(r.field) && isText(explicit.field))
}

func parseRule(text string) (parsed rule, isValid bool) {
	// The first equals sign outside a selector ends the expression.
	end := strings.IndexByte(selectorSyntax.ReplaceAllStringFunc(text, func(match string) string { return strings.Repeat(" ", len(match)) }), '=')
	if end < 0 {
		return parsed, false
	}
	parsed.expression, parsed.field = strings.TrimSpace(text[:end]), strings.TrimSpace(text[end+1:])
	parsed.path, parsed.selectors, isValid = parseSelectors(parsed.expression)
	if rest, isSection := strings.CutPrefix(parsed.field, fieldSections+"."); isSection {
		var hasList bool
		parsed.section, parsed.field, hasList = strings.Cut(rest, ".")
		list, _, _ := strings.Cut(parsed.field, ":")
		if isValid = isValid && document.ValidateSectionName(parsed.section) == nil; !hasList {
			parsed.field = fieldSections
			return parsed, isValid
		}
		isValid = isValid && (list == fieldAllow || list == fieldDeny)
	}
	if name, isAttribute := strings.CutPrefix(parsed.field, fieldAttributes+"."); isAttribute {
		parsed.field, parsed.argument, isValid = fieldAttributes, name, isValid && name != ""
	} else if list, kind, hasKind := strings.Cut(parsed.field, ":"); hasKind {
		parsed.field, parsed.argument = list, kind+":"
		isValid = isValid && (list == fieldAllow || list == fieldDeny) && (kind == "user" || kind == "group")
	} else {
		isValid = isValid && slices.Contains([]string{fieldID, fieldOrg, fieldVersion, fieldTitle, fieldBody, fieldAllow, fieldDeny, fieldIgnored}, parsed.field)
	}
	return parsed, isValid && (parsed.selectors == nil || parsed.field != fieldDeny && parsed.field != fieldIgnored)
}

func (m Mapping) listPaths(field string) (paths []string) {
	for _, next := range m.rules {
		if next.field == field && !slices.Contains(paths, next.expression) {
			paths = append(paths, next.expression)
		}
	}
	return paths
}

func isAtOrBelow(path, parent string) bool { return strings.HasPrefix(path+".", parent+".") }

// ListDenyPaths returns the paths of all deny lists. If one is misspelled, every document loses a restriction.
func (m Mapping) ListDenyPaths() []string { return m.listPaths(fieldDeny) }

// ComparePaths returns the paths of countByPath that no rule names, and those of the explicit rules that it lacks.
func (m Mapping) ComparePaths(countByPath map[string]int64) (unmapped, missing []string) {
	unmapped = slices.DeleteFunc(slices.Sorted(maps.Keys(countByPath)), func(path string) bool {
		return slices.ContainsFunc(m.rules, func(next rule) bool { return next.namesPath(path) }) ||
			slices.ContainsFunc(m.listPaths(fieldIgnored), func(ignored string) bool { return isAtOrBelow(path, ignored) })
	})
	for _, next := range m.rules[:m.explicitCount] {
		if countByPath[next.expression] == 0 && next.field != fieldIgnored && !slices.Contains(missing, next.expression) {
			missing = append(missing, next.expression)
		}
	}
	return unmapped, missing
}

func (r rule) namesPath(path string) bool {
	return r.expression == path || slices.ContainsFunc(r.selectors, func(s selector) bool { return s.objectPath+"."+s.memberPath == path })
}

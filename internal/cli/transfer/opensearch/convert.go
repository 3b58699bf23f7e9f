package opensearch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// MaxPathCount is the number of unmapped paths that are reported.
	MaxPathCount = 1000
	maxPathBytes = 1024
	// maxValueCount limits the mapped values of one hit.
	maxValueCount = 100_000
)

var lenientStrings = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true))

var (
	// exactInteger captures the digits of an integer. A data frame writes 17 as 17.0, which is exact up to 15 digits.
	exactInteger = regexp.MustCompile(`^(-?\d+)$|^(-?\d{1,15})\.0+$`)
	// scientificNumber is the form in which OpenSearch returns 12345678.0, which is 1.2345678E7, and 0.00001.
	scientificNumber = regexp.MustCompile(`^-?\d\.\d{1,16}E(-[4-9]|[7-9]|1\d)$`)
)

type hitJSON struct {
	ID      jsontext.Value `json:"_id"`
	Index   jsontext.Value `json:"_index"`
	Routing jsontext.Value `json:"_routing"`
	Version jsontext.Value `json:"_version"`
	Source  jsontext.Value `json:"_source"`
	// Fields has the doc values of the deny paths.
	Fields map[string]jsontext.Value `json:"fields"`
}

// flatHit has the strings, numbers and booleans of a hit by their dotted paths. An array adds nothing to a path.
type flatHit struct {
	mapping Mapping
	// values has the selected values of each rule's expression, and nil for an unmapped path.
	values     map[string][]jsontext.Value
	isInArray  map[string]bool
	valueCount int
	objects    []enclosingObject
	// objectErr is the first failure that leaves the rest of the hit readable. The hit's names may follow it.
	objectErr error
}

func newFlatHit(mapping Mapping) *flatHit {
	return &flatHit{mapping: mapping, values: map[string][]jsontext.Value{}, isInArray: map[string]bool{}}
}

// addValue reads the value at path. isElement means that its parent is an array, and isInArray that any ancestor is.
func (h *flatHit) addValue(decoder *jsontext.Decoder, path string, isElement, isInArray bool) error {
	kind, isMapped := decoder.PeekKind(), h.mapping.rulesByPath[path] != nil
	switch {
	case len(path) > maxPathBytes || h.valueCount > maxValueCount:
		return fmt.Errorf("%.80q exceeds the limit of %d bytes in a path, or of %d mapped values", path, maxPathBytes, maxValueCount)
	case h.mapping.skippedPaths[path]:
		return decoder.SkipValue()
	case kind == '{' && isMapped:
		h.objectErr = cmp.Or(h.objectErr, fmt.Errorf("%s is an object; map one of its fields, as in %[1]s.name", path))
		return decoder.SkipValue()
	case kind == '{':
		return h.addObject(decoder, enclosingObject{path: path, isElement: isElement}, isInArray)
	case kind == '[':
		return h.addElements(decoder, path, isInArray)
	}
	value, err := decoder.ReadValue()
	if kind != 'n' && isMapped && err == nil {
		err = h.addSelectedValue(expandNumber(value.Clone()), path, isInArray)
	} else if kind != 'n' && h.mapping.mayFillDenyField(path) {
		h.objectErr = cmp.Or(h.objectErr, fmt.Errorf("%q differs from a deny path only in periods, which OpenSearch may ignore; map it or ignore it too", path))
	} else if kind != 'n' && len(h.values) < MaxPathCount && h.values[path] == nil {
		h.values[path] = nil
	}
	return err
}

func (h *flatHit) addSelectedValue(value jsontext.Value, path string, isInArray bool) error {
	h.valueCount++
	rules := h.mapping.rulesByPath[path]
	for index, next := range rules {
		isSelected, err := next.isSelected(h.objects)
		if errors.Is(err, ErrMissingSelector) {
			return err
		}
		h.objectErr = cmp.Or(h.objectErr, err)
		if isSelected && !slices.ContainsFunc(rules[:index], func(earlier rule) bool { return earlier.expression == next.expression }) {
			h.values[next.expression] = append(h.values[next.expression], value)
			h.isInArray[next.expression] = h.isInArray[next.expression] || isInArray
		}
	}
	return nil
}

// addElements reads an object or an array.
func (h *flatHit) addElements(decoder *jsontext.Decoder, path string, isInArray bool) error {
	isArray := decoder.PeekKind() == '['
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != '}' && decoder.PeekKind() != ']' {
		var name jsontext.Token
		if isArray {
			err = h.addValue(decoder, path, true, true)
		} else if name, err = decoder.ReadToken(); err == nil {
			err = h.addValue(decoder, strings.TrimPrefix(path+"."+name.String(), "."), false, isInArray)
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

// ConvertHit returns the plain document for the JSON of a hit, and the paths at which the hit has a value.
// With an error, the document has only the org and the id, if those can be read.
func (m Mapping) ConvertHit(text []byte) (document []byte, paths []string, _ error) {
	var hit hitJSON
	flat := newFlatHit(m)
	err := json.Unmarshal(text, &hit, lenientStrings)
	if err == nil && hit.Source.Kind() != '{' {
		err = errors.New("the hit has no _source object; an index that does not store it cannot be imported")
	} else if err == nil {
		err = flat.addElements(newDecoder(hit.Source), "", false)
	}
	for path, value := range map[string]jsontext.Value{"_id": hit.ID, "_index": hit.Index, "_routing": hit.Routing, "_version": hit.Version} {
		if m.rulesByPath[path] != nil && len(value) > 0 {
			flat.values[path] = []jsontext.Value{value}
		}
	}
	err = cmp.Or(err, flat.objectErr, flat.addDocValues(hit.Fields))
	fields, fieldsErr := flat.buildFields()
	if err = cmp.Or(err, fieldsErr); err != nil {
		return flat.formatNames(), nil, err
	}
	document, err = json.Marshal(fields, lenientStrings, json.Deterministic(true))
	return document, slices.Collect(maps.Keys(flat.values)), err
}

func (h *flatHit) formatNames() []byte {
	names := map[string]jsontext.Value{}
	for _, next := range h.mapping.rules {
		if values := h.values[next.expression]; (next.field == fieldID || next.field == fieldOrg) && len(values) == 1 {
			names[next.field] = values[0]
		}
	}
	text, _ := json.Marshal(names, lenientStrings) // The values have been decoded with these options.
	return text
}

func (h *flatHit) buildFields() (map[string]any, error) {
	fields, attributes, texts := map[string]any{}, map[string]any{}, map[listName][]string{}
	for _, next := range h.mapping.rules {
		name := listName{next.section, next.field}
		switch values := h.values[next.expression]; next.field {
		case fieldIgnored:
		case fieldID, fieldOrg, fieldVersion:
			if len(values) != 1 {
				return nil, fmt.Errorf("%s has %d values, expected one for the %s", next.expression, len(values), next.field)
			}
			fields[next.field] = values[0]
		case fieldAttributes:
			if len(values) > 1 || h.isInArray[next.expression] {
				attributes[next.argument] = values
			} else if len(values) == 1 {
				attributes[next.argument] = values[0]
			}
		case fieldTitle, fieldBody, fieldSections:
			list := texts[name]
			for _, value := range values {
				list = append(list, formatText(value))
			}
			texts[name] = list
		default:
			// The entry exists even without a value, so a mapped allow list is then empty, and not absent.
			list, isListed := texts[name], map[string]bool{}
			for _, value := range values {
				principal, err := formatPrincipal(next.expression, value)
				if err != nil {
					return nil, err
				}
				// Doc values repeat those of _source.
				if next.field != fieldDeny || !isListed[principal] {
					list, isListed[principal] = append(list, next.argument+principal), true
				}
			}
			texts[name] = list
		}
	}
	if addLists(fields, texts); len(attributes) > 0 {
		fields[fieldAttributes] = attributes
	}
	return fields, nil
}

// listName is a field of paragraphs or of principals. section is empty for one of the document itself.
type listName struct{ section, field string }

// addLists omits the text of a section without values.
func addLists(fields map[string]any, lists map[listName][]string) {
	sections, sectionACLs := map[string]string{}, map[string]map[string][]string{}
	for name, list := range lists {
		switch {
		case name.field == fieldTitle || name.field == fieldBody:
			fields[name.field] = strings.Join(list, "\n\n")
		case name.section == "":
			fields[name.field] = list
		case name.field != fieldSections:
			if sectionACLs[name.section] == nil {
				sectionACLs[name.section] = map[string][]string{}
			}
			sectionACLs[name.section][name.field], fields["section_acls"] = list, sectionACLs
		case len(list) > 0:
			sections[name.section], fields[fieldSections] = strings.Join(list, "\n\n"), sections
		}
	}
}

// expandNumber returns a scientificNumber without its exponent, and any other value unchanged.
func expandNumber(value jsontext.Value) jsontext.Value {
	if value.Kind() != '0' || !scientificNumber.Match(value) {
		return value
	}
	number, _ := strconv.ParseFloat(string(value), 64) // The pattern has validated it.
	expanded := strconv.AppendFloat(nil, number, 'f', -1, 64)
	if !bytes.ContainsRune(expanded, '.') {
		expanded = append(expanded, ".0"...)
	}
	return expanded
}

func formatText(value jsontext.Value) string {
	if value.Kind() == '"' {
		// The only possible error is half of a surrogate pair, which becomes U+FFFD.
		value, _ = jsontext.AppendUnquote(nil, value)
	}
	return string(value)
}

// formatPrincipal refuses a value that is probably not the ID with which its user searches.
func formatPrincipal(path string, value jsontext.Value) (string, error) {
	if value.Kind() == '"' {
		return formatText(value), nil
	} else if match := exactInteger.FindSubmatch(expandNumber(value)); match != nil {
		return string(match[1]) + string(match[2]), nil
	} else if value.Kind() == 't' || value.Kind() == 'f' {
		return string(value), nil
	}
	return "", fmt.Errorf("%s has %.80s, expected a string or an exact integer for a principal", path, []byte(value))
}

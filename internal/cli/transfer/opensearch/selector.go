package opensearch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// ErrMissingSelector means that a rule reads the objects of an array without saying which. Some may be private.
var ErrMissingSelector = errors.New("expected a selector")

// selectorSyntax matches [*] and [MEMBER=VALUE]. Any other bracket belongs to a name.
var selectorSyntax = regexp.MustCompile(`\[(?:\*|([^\[\]=]*)=([^\[\]]*))\]`)

// selector restricts a rule to some of the objects at objectPath.
type selector struct {
	objectPath string
	// memberPath is relative to the object. It is empty if every object is selected.
	memberPath string
	// values has the accepted texts of the member, and "null" if it may be absent.
	values []string
}

// enclosingObject is an object around the value that is being read.
type enclosingObject struct {
	path      string
	isElement bool
	// members has the values that selectors test, if any does.
	members *flatHit
}

// parseSelectors returns expression without its selectors, and those.
func parseSelectors(expression string) (path string, selectors []selector, isValid bool) {
	offset := 0
	for _, match := range selectorSyntax.FindAllStringIndex(expression, -1) {
		path, offset = path+expression[offset:match[0]], match[1]
		next := selector{objectPath: path}
		if member, values, hasCondition := strings.Cut(expression[match[0]+1:offset-1], "="); hasCondition {
			next.memberPath = strings.TrimSpace(member)
			for value := range strings.SplitSeq(values, "|") {
				next.values = append(next.values, strings.TrimSpace(value))
			}
			// Another language's operator or quotes would silently match nothing.
			if next.memberPath == "" || strings.ContainsAny(member, "!<>") || strings.HasPrefix(values, "=") || strings.ContainsAny(values, `"`) || slices.Contains(next.values, "") {
				return "", nil, false
			}
		}
		selectors = append(selectors, next)
	}
	path += expression[offset:]
	return path, selectors, path != "" && !slices.ContainsFunc(selectors, func(s selector) bool { return s.objectPath == "" || !strings.HasPrefix(path, s.objectPath+".") })
}

// addObject reads an object, after the members by which selectors decide on it.
func (h *flatHit) addObject(decoder *jsontext.Decoder, object enclosingObject, isInArray bool) error {
	if memberMapping, hasConditions := h.mapping.memberMappings[object.path]; hasConditions {
		text, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		object.members = newFlatHit(memberMapping)
		if err := object.members.addElements(newDecoder(text), "", false); err != nil {
			return err
		}
		decoder = newDecoder(text)
	}
	h.objects = append(h.objects, object)
	defer func() { h.objects = h.objects[:len(h.objects)-1] }()
	return h.addElements(decoder, object.path, isInArray)
}

func newDecoder(text []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(text), lenientStrings)
}

// isSelected reports whether r takes a value inside objects. A deny list takes the values of all elements.
func (r rule) isSelected(objects []enclosingObject) (bool, error) {
	for _, object := range objects {
		if object.isElement && r.field != fieldDeny && !slices.ContainsFunc(r.selectors, func(s selector) bool { return s.objectPath == object.path }) {
			rest := r.path[len(object.path):]
			return false, fmt.Errorf("%s is an array of objects, of which some may be private, %w in --field: %[1]s[MEMBER=VALUE]%[3]s reads some, and %[1]s[*]%[3]s all",
				object.path, ErrMissingSelector, rest)
		}
	}
	for _, next := range r.selectors {
		if next.memberPath == "" {
			continue
		}
		index := slices.IndexFunc(objects, func(object enclosingObject) bool { return object.path == next.objectPath })
		if index < 0 {
			return false, fmt.Errorf("%s is in no object at %s, so its selector cannot apply", r.path, next.objectPath)
		} else if isMatch, err := next.matchesObject(objects[index].members); !isMatch {
			return false, err
		}
	}
	return true, nil
}

func (s selector) matchesObject(members *flatHit) (bool, error) {
	values, text := members.values[s.memberPath], "null"
	if members.objectErr != nil || len(values) > 1 {
		return false, fmt.Errorf("an object at %s cannot be selected: %w", s.objectPath,
			cmp.Or(members.objectErr, fmt.Errorf("%s has %d values, expected one", s.memberPath, len(values))))
	} else if len(values) == 1 {
		text = formatText(values[0])
	}
	return slices.Contains(s.values, text), nil
}

package attribute

import (
	"bytes"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// maxNestedFilterCount limits the members of all groups of a filter together.
const maxNestedFilterCount = 100

// filterGroup is the value of "or" or "and".
type filterGroup struct {
	matchesAny bool
	members    []*Filter
}

// JoinFilters returns a filter that requires first and second. second may be nil.
func JoinFilters(first, second *Filter) *Filter {
	if second == nil {
		return first
	}
	return &Filter{groups: []filterGroup{{members: []*Filter{first, second}}}, isRelative: first.isRelative || second.isRelative}
}

// filterParser holds what the nested filters of one request share.
type filterParser struct {
	now         time.Time
	nestedCount int
}

// readMember adds one member of a filter's object to filter. "or" and "and" name attributes, unless their value is an array of objects.
func (p *filterParser) readMember(decoder *jsontext.Decoder, filter *Filter, name string) error {
	if name == "or" || name == "and" {
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		decoder = jsontext.NewDecoder(bytes.NewBuffer(value), decoder.Options())
		if value.Kind() == '[' && jsontext.Value(value[1:]).Kind() == '{' {
			return p.readGroup(decoder, filter, name)
		}
	}
	filter.conditions = append(filter.conditions, condition{name: []byte(name)})
	err := filter.conditions[len(filter.conditions)-1].readValue(decoder, "filter", name, true)
	if err != nil && logicalOperatorPattern.MatchString(name) {
		return apierror.New(apierror.InvalidRequest, `filter.%s is read as an attribute. For alternatives write {"or": [{"status": "open"}, {"owner": "ann"}]}, `+
			`and for a negation {"status": {"not": "closed"}} (%v)`, name, err)
	}
	return err
}

func (p *filterParser) readGroup(decoder *jsontext.Decoder, filter *Filter, name string) error {
	group := filterGroup{matchesAny: name == "or"}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	for decoder.PeekKind() != ']' {
		if p.nestedCount++; p.nestedCount > maxNestedFilterCount {
			return apierror.New(apierror.InvalidRequest, `filter has more than %d objects in "or" and "and"`, maxNestedFilterCount)
		} else if decoder.PeekKind() != '{' {
			return apierror.New(apierror.InvalidRequest, "filter.%s[%d] is not an object", name, len(group.members))
		}
		member, err := p.readFilter(decoder)
		if err != nil {
			return err
		} else if member == nil {
			member = &Filter{}
		}
		group.members, filter.isRelative = append(group.members, member), filter.isRelative || member.isRelative
	}
	filter.groups = append(filter.groups, group)
	return nil
}

// packedGroup is a filterGroup in a PackedFilter.
type packedGroup struct {
	matchesAny bool
	members    []*PackedFilter
}

func (d *Dictionary) packGroups(groups []filterGroup) (packed []packedGroup) {
	for _, group := range groups {
		next := packedGroup{matchesAny: group.matchesAny}
		for _, member := range group.members {
			next.members = append(next.members, d.NewPackedFilter(member))
		}
		packed = append(packed, next)
	}
	return packed
}

func (g *packedGroup) matchesAttributes(packed []byte) bool {
	for _, member := range g.members {
		if member.Matches(packed) == g.matchesAny {
			return g.matchesAny
		}
	}
	return !g.matchesAny
}

package transfer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/document"
)

// sectionPrefix starts the CSV columns sections.NAME, sections.NAME.allow and sections.NAME.deny.
const sectionPrefix = "sections."

// completeSectionACLs returns stated with o.SectionAllow for each section that has no allow list, even an empty one. It modifies stated.
// A deny list alone is an error, since the section for which it was meant may have another name.
func (o *SourceOptions) completeSectionACLs(stated map[string]client.SectionACL) (map[string]client.SectionACL, error) {
	for name, lists := range stated {
		if lists.Allow == nil && o.SectionAllow[name] == nil {
			return nil, fmt.Errorf("section %.80q has no allow list; check its name, and add one or pass --section-allow", name)
		}
	}
	for name, allow := range o.SectionAllow {
		if lists := stated[name]; lists.Allow == nil {
			if stated == nil {
				stated = map[string]client.SectionACL{}
			}
			stated[name] = client.SectionACL{Allow: allow, Deny: lists.Deny}
		}
	}
	return stated, nil
}

// decodeSectionACLs reads the section_acls of a plain document. As for the document, a null allow list means nobody.
func (o *SourceOptions) decodeSectionACLs(value jsontext.Value) (map[string]client.SectionACL, error) {
	if isAbsent(value) {
		return o.completeSectionACLs(nil)
	}
	var members map[string]struct {
		Allow jsontext.Value `json:"allow"`
		Deny  []string       `json:"deny"`
	}
	acls, err := map[string]client.SectionACL{}, json.Unmarshal(value, &members, json.RejectUnknownMembers(true))
	for name, member := range members {
		lists := client.SectionACL{Deny: member.Deny}
		if !isAbsent(member.Allow) {
			err = cmp.Or(err, json.Unmarshal(member.Allow, &lists.Allow))
		} else if member.Allow != nil || member.Deny == nil {
			lists.Allow = []string{}
		}
		acls[name] = lists
	}
	if err != nil {
		return nil, fmt.Errorf(`section_acls is %.80s, expected an object such as {"notes": {"allow": ["group:agents"], "deny": []}}`, []byte(value))
	}
	return o.completeSectionACLs(acls)
}

// hasUnreadableSection reports whether acls allows nobody one of the sections in texts.
func hasUnreadableSection[Text any](texts map[string]Text, acls map[string]client.SectionACL) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(texts)), func(name string) bool { return len(acls[name].Allow) == 0 })
}

// hasUnreadableSection is false for a put without an ACL, and for an invalid line.
func (l *inputLine) hasUnreadableSection() bool {
	if isAbsent(l.Sections) || isAbsent(l.ACL) {
		return false
	}
	var texts map[string]jsontext.Value
	var acl struct {
		Sections map[string]client.SectionACL `json:"sections"`
	}
	err := cmp.Or(json.Unmarshal(l.Sections, &texts, verbatimStrings), json.Unmarshal(l.ACL, &acl))
	maps.DeleteFunc(texts, func(_ string, text jsontext.Value) bool { return isAbsent(text) })
	return err == nil && hasUnreadableSection(texts, acl.Sections)
}

// addSectionColumn returns the field of a column whose name starts with sectionPrefix.
func (l *rowLayout) addSectionColumn(columnName string) (field string, _ error) {
	name, list, hasList := strings.Cut(columnName[len(sectionPrefix):], ".")
	if list = strings.ToLower(list); document.ValidateSectionName(name) != nil || hasList && list != columnAllow && list != columnDeny {
		return "", fmt.Errorf("column %.80q: expected sections.NAME, optionally followed by .allow or .deny, with 1 to %d ASCII letters, digits, _ and - in NAME",
			columnName, document.MaxSectionNameBytes)
	}
	if !slices.Contains(l.sectionNames, name) {
		l.sectionNames = append(l.sectionNames, name)
	}
	if len(l.sectionNames) > document.MaxSectionCount {
		return "", fmt.Errorf("the header has over %d sections; map the columns that have the same readers to one", document.MaxSectionCount)
	}
	return strings.TrimSuffix(sectionPrefix+name+"."+list, "."), nil
}

// parseSections omits the text of a section whose cells are blank. A section has lists if a column or an option states them.
func (l *rowLayout) parseSections(cells []string) (texts map[string]string, acls map[string]client.SectionACL, _ error) {
	if len(l.sectionNames) > 0 {
		texts, acls = map[string]string{}, map[string]client.SectionACL{}
	}
	for _, name := range l.sectionNames {
		field := sectionPrefix + name
		if text := l.joinTextCells(cells, field); !isBlank(text) {
			texts[name] = text
		}
		allow, allowErr := l.joinLists(cells, field+"."+columnAllow, parsePrincipals)
		deny, denyErr := l.joinLists(cells, field+"."+columnDeny, parsePrincipals)
		if err := cmp.Or(allowErr, denyErr); err != nil {
			return nil, nil, err
		} else if _, hasAllow := l.indexesByField[field+"."+columnAllow]; hasAllow {
			acls[name] = client.SectionACL{Allow: append([]string{}, allow...), Deny: deny}
		} else if len(deny) > 0 {
			acls[name] = client.SectionACL{Deny: deny}
		}
	}
	return texts, acls, nil
}

package document

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// MaxSectionNameBytes limits the name of a section.
const MaxSectionNameBytes = 64

// ValidateSectionName returns an *apierror.Error for an invalid name.
func ValidateSectionName(name string) error {
	isInvalid := func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') && (c < '0' || c > '9') && c != '_' && c != '-'
	}
	if name == "" || len(name) > MaxSectionNameBytes || strings.ContainsFunc(name, isInvalid) {
		return apierror.New(apierror.InvalidRequest, "sections has the name %.80q, expected 1 to %d ASCII letters, digits, _ and -", name, MaxSectionNameBytes)
	}
	return nil
}

// SectionsJSON is the member "sections" of a request, a response or a backup. A put has texts there, and an ACL has lists.
// Both fields are sorted by name. A nil *SectionsJSON has no sections.
type SectionsJSON struct {
	Texts []Section
	ACLs  []*pb.SectionACL
}

type sectionACLJSON struct {
	Allow []string `json:"allow"`
	Deny  []string `json:"deny"`
}

// FormatSectionTexts returns all sections of an encoded text, or nil.
func FormatSectionTexts(text []byte) (*SectionsJSON, error) {
	if !HasSections(text) {
		return nil, nil
	}
	sections, err := DecodeSections(text, AllSections)
	return &SectionsJSON{Texts: sections}, err
}

// FormatSectionACLs returns nil if acl, which may be nil, lists no section.
func FormatSectionACLs(acl *pb.ACL) *SectionsJSON {
	if len(acl.GetSections()) == 0 {
		return nil
	}
	return &SectionsJSON{ACLs: acl.Sections}
}

// GetTexts returns the sections of a put.
func (s *SectionsJSON) GetTexts() ([]Section, error) {
	if s == nil {
		return nil, nil
	} else if len(s.ACLs) > 0 {
		return nil, apierror.New(apierror.InvalidRequest, "sections.%s must be a string: a put has the lists of its sections in acl.sections", s.ACLs[0].Name)
	}
	return s.Texts, nil
}

// GetACLs returns the sections of an ACL whose fields are named with prefix.
func (s *SectionsJSON) GetACLs(prefix string) ([]*pb.SectionACL, error) {
	if s == nil {
		return nil, nil
	} else if len(s.Texts) > 0 {
		return nil, apierror.New(apierror.InvalidRequest, "%ssections.%s must be an object with allow and deny", prefix, s.Texts[0].Name)
	}
	return s.ACLs, nil
}

// MarshalJSONTo writes the sections in order.
func (s *SectionsJSON) MarshalJSONTo(encoder *jsontext.Encoder) error {
	err := encoder.WriteToken(jsontext.BeginObject)
	for _, section := range s.Texts {
		err = cmp.Or(err, encoder.WriteToken(jsontext.String(section.Name)), encoder.WriteToken(jsontext.String(string(section.Text))))
	}
	for _, section := range s.ACLs {
		err = cmp.Or(err, encoder.WriteToken(jsontext.String(section.Name)), json.MarshalEncode(encoder, sectionACLJSON{section.Allow, section.Deny}))
	}
	return cmp.Or(err, encoder.WriteToken(jsontext.EndObject))
}

// UnmarshalJSONFrom validates the names and their number, but no principal. A null value stands for an absent section.
func (s *SectionsJSON) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return apierror.New(apierror.InvalidRequest, "sections must be a JSON object, whose keys are the names of the sections")
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadToken()
		if err == nil {
			err = s.addSection(name.String(), decoder)
		}
		if err != nil {
			return err
		} else if len(s.Texts)+len(s.ACLs) > MaxSectionCount {
			return apierror.New(apierror.InvalidRequest, "sections exceeds the limit of %d: join the texts that have the same readers", MaxSectionCount)
		}
	}
	slices.SortFunc(s.Texts, func(a, b Section) int { return strings.Compare(a.Name, b.Name) })
	slices.SortFunc(s.ACLs, func(a, b *pb.SectionACL) int { return strings.Compare(a.Name, b.Name) })
	_, err := decoder.ReadToken()
	return err
}

func (s *SectionsJSON) addSection(name string, decoder *jsontext.Decoder) error {
	if err := ValidateSectionName(name); err != nil {
		return err
	}
	if decoder.PeekKind() == '{' {
		var lists sectionACLJSON
		err := json.UnmarshalDecode(decoder, &lists, json.RejectUnknownMembers(true))
		s.ACLs = append(s.ACLs, &pb.SectionACL{Name: name, Allow: lists.Allow, Deny: lists.Deny})
		return err
	}
	value, err := decoder.ReadToken()
	if err != nil || value.Kind() == 'n' {
		return err
	} else if value.Kind() != '"' {
		return apierror.New(apierror.InvalidRequest, "sections.%s must be a string in a put, and an object with allow and deny in an ACL", name)
	}
	s.Texts = append(s.Texts, Section{name, []byte(value.String())})
	return nil
}

// BuildContent validates the text of a put, and compresses it.
func BuildContent(title, body []byte, contentType ContentType, attributes []byte, sections *SectionsJSON) (*pb.Content, error) {
	texts, err := sections.GetTexts()
	if err != nil {
		return nil, err
	} else if textBytes := measureText(title, body, texts); textBytes > MaxTextBytes {
		parts := "title and body"
		if len(texts) > 0 {
			parts = "title, body and sections"
		}
		return nil, apierror.New(apierror.TooLarge, "%s have %d bytes together, the limit is %d (8 MiB)", parts, textBytes, MaxTextBytes)
	}
	return EncodeTypedContent(title, body, contentType, attributes, texts...), nil
}

// ErrTooManyPrincipals refuses an ACL whose lists, with those of its sections, exceed identifier.MaxACLPrincipals.
var ErrTooManyPrincipals = apierror.New(apierror.InvalidRequest, "acl: allow and deny together exceed the limit of %d principals", identifier.MaxACLPrincipals)

// BuildACL validates the lists of an ACL whose fields are named with prefix, and turns them into sets in place.
func BuildACL(prefix string, version int64, allow, deny []string, sections *SectionsJSON) (*pb.ACL, error) {
	acl, principalCount := &pb.ACL{Version: version, Allow: allow, Deny: deny}, 0
	var err error
	acl.Sections, err = sections.GetACLs(prefix)
	buildSet := func(field string, principals *[]string) {
		if principalCount += len(*principals); principalCount > identifier.MaxACLPrincipals {
			err = ErrTooManyPrincipals
			return
		}
		for _, principal := range *principals {
			err = cmp.Or(err, identifier.ValidatePrincipal(field, principal))
		}
		slices.Sort(*principals)
		*principals = slices.Compact(*principals)
	}
	buildSet(prefix+"allow", &acl.Allow)
	buildSet(prefix+"deny", &acl.Deny)
	for _, section := range acl.Sections {
		buildSet(prefix+"sections."+section.Name+".allow", &section.Allow)
		buildSet(prefix+"sections."+section.Name+".deny", &section.Deny)
	}
	return acl, err
}

package api

import (
	"errors"

	"github.com/go-json-experiment/json"
)

// SectionACL lists those readers of a document who may and may not read one of its sections.
type SectionACL struct {
	Allow []string `json:"allow,omitempty"`
	Deny  []string `json:"deny,omitempty"`
}

// OperationSections is the member "sections" of a bulk line or a change. Both maps are keyed by a section's name.
type OperationSections struct {
	// Texts is for OpPut, and is as Document.Sections.
	Texts map[string]string `json:"-"`
	// ACLs is for OpSetACL, and is as ACL.Sections.
	ACLs map[string]SectionACL `json:"-"`
}

// IsZero reports whether both maps are empty.
func (s OperationSections) IsZero() bool { return len(s.Texts)+len(s.ACLs) == 0 }

// MarshalJSON returns the map that is not empty.
func (s OperationSections) MarshalJSON() ([]byte, error) {
	switch {
	case len(s.ACLs) == 0:
		return json.Marshal(s.Texts, json.Deterministic(true))
	case len(s.Texts) == 0:
		return json.Marshal(s.ACLs, json.Deterministic(true))
	}
	return nil, errors.New("sections has both Texts and ACLs, expected the lists of a put in its ACL.Sections")
}

// UnmarshalJSON fills the map that the values fit.
func (s *OperationSections) UnmarshalJSON(data []byte) error {
	if *s = (OperationSections{}); json.Unmarshal(data, &s.Texts) == nil {
		return nil
	}
	s.Texts = nil
	return json.Unmarshal(data, &s.ACLs)
}

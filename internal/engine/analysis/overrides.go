package analysis

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

const (
	// MaxOverrideCount bounds the overrides of a scheme.
	MaxOverrideCount = 32
	// maxOrgListBytes bounds their lists of organizations together, as JSON. All other fields have small limits, so
	// this bounds a scheme in every spelling.
	maxOrgListBytes = 64 << 10
)

// ErrSchemeTooLarge means that the overrides name too many organizations.
var ErrSchemeTooLarge = errors.New("scheme is too large")

// Override gives some organizations another scheme.
type Override struct {
	// Orgs is sorted.
	Orgs []string
	// Scheme has no overrides.
	Scheme *Scheme
}

// overrideJSON is the wire form of an Override. A section that it lacks is that of the enclosing scheme.
type overrideJSON struct {
	Orgs     []string      `json:"orgs"`
	Analyzer *analyzerJSON `json:"analyzer"`
	Chunker  *chunkerJSON  `json:"chunker"`
	Scorer   *scorerJSON   `json:"scorer"`
	Fields   fieldsJSON    `json:"fields,omitzero"`
}

// ResolveOrg returns the scheme whose analyzer, chunker, scorer and fields apply to org.
func (s *Scheme) ResolveOrg(org string) *Scheme {
	for _, override := range s.Overrides {
		if _, found := slices.BinarySearch(override.Orgs, org); found {
			return override.Scheme
		}
	}
	return s
}

// EncodeAnalysis returns equal bytes for schemes with equal analyzers and chunkers, which can share an index.
func (s *Scheme) EncodeAnalysis() []byte {
	return (&Scheme{Analyzer: s.Analyzer, Chunker: s.Chunker, Scorer: ScorerConfig{Type: ScorerTFIDF}}).EncodeJSON()
}

func parseOverrides(base schemeJSON) (overrides []Override, _ error) {
	if len(base.Overrides) > MaxOverrideCount {
		return nil, fmt.Errorf("scheme.overrides has %d entries, expected at most %d", len(base.Overrides), MaxOverrideCount)
	}
	indexesByOrg, orgListBytes := map[string]int{}, 0
	for i, wire := range base.Overrides {
		field := fmt.Sprintf("scheme.overrides[%d]", i)
		if len(wire.Orgs) == 0 || wire.Analyzer == nil && wire.Chunker == nil && wire.Scorer == nil && wire.Fields == nil {
			return nil, fmt.Errorf("%s requires orgs, and an analyzer, a chunker, a scorer or fields", field)
		}
		orgs := slices.Compact(slices.Sorted(slices.Values(wire.Orgs)))
		encodedOrgs, _ := json.Marshal(orgs) // The names are from valid JSON.
		if orgListBytes += len(encodedOrgs); orgListBytes > maxOrgListBytes {
			return nil, fmt.Errorf("%w: the orgs of its overrides up to %s have %d bytes as JSON, the limit is %d (64 KiB)", ErrSchemeTooLarge, field, orgListBytes, maxOrgListBytes)
		}
		for _, org := range orgs {
			if len(org) == 0 || len(org) > identifier.MaxBytes {
				return nil, fmt.Errorf("%s.orgs has a name of %d bytes, expected 1 to %d", field, len(org), identifier.MaxBytes)
			}
			if earlier, found := indexesByOrg[org]; found {
				return nil, fmt.Errorf("%s.orgs has %q, which scheme.overrides[%d] has too", field, org, earlier)
			}
			indexesByOrg[org] = i
		}
		if wire.Fields == nil {
			wire.Fields = base.Fields
		}
		scheme, err := parseSections(schemeJSON{
			Fields:   wire.Fields,
			Analyzer: getOrDefault(wire.Analyzer, base.Analyzer), Chunker: cmp.Or(wire.Chunker, base.Chunker), Scorer: cmp.Or(wire.Scorer, base.Scorer),
		})
		if err != nil {
			return nil, errors.New(strings.ReplaceAll(err.Error(), "scheme.", field+"."))
		}
		overrides = append(overrides, Override{orgs, scheme})
	}
	slices.SortFunc(overrides, func(a, b Override) int { return strings.Compare(a.Orgs[0], b.Orgs[0]) })
	return overrides, nil
}

func (s *Scheme) encodeOverrides() (encoded []overrideJSON) {
	for _, override := range s.Overrides {
		wire := override.Scheme.encodeSections()
		encoded = append(encoded, overrideJSON{override.Orgs, &wire.Analyzer, wire.Chunker, wire.Scorer, formatFields(override.Scheme.Fields, s.Fields)})
	}
	return encoded
}

// Package analysis turns text into tokens and chunks as a Scheme prescribes.
//
// Scheme.Analyze defines the result. Analyzer computes the same result for bulk indexing, by caching the output of
// the same tokenizers and filters. Indexes store that result, so any change to it must raise Scheme.GetAnalysisVersion.
package analysis

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// InitialSchemeJSON is the scheme of a new cluster's first generation.
const InitialSchemeJSON = `{"analyzer":{"tokenizer":"simple","filters":["lowercase"]},` +
	`"chunker":{"type":"document"},"scorer":{"type":"tfidf","title_boost":1}}`

// BenchmarkSchemeJSON is the scheme that the benchmark and the demo rebuild to.
const BenchmarkSchemeJSON = `{"analyzer":{"tokenizer":"unicode",` +
	`"filters":["split_identifiers","lowercase","fold_accents","cjk_bigrams","stem_english"]},` +
	`"chunker":{"type":"window","size":200,"overlap":40},"scorer":{"type":"bm25","k1":1.2,"b":0.75,"title_boost":2}}`

// Values of ChunkerConfig.Type.
const (
	ChunkerDocument  = "document"
	ChunkerParagraph = "paragraph"
	ChunkerWindow    = "window"
)

// Values of ScorerConfig.Type.
const (
	ScorerBM25  = "bm25"
	ScorerTFIDF = "tfidf"
)

const (
	maxFilterCount = 16
	maxWindowSize  = 1_000_000
	// maxWindowsPerToken bounds the factor by which overlap multiplies the work per token.
	maxWindowsPerToken = 32
	maxK1              = 1000
	maxTitleBoost      = 1000
)

// Scheme is the immutable configuration of a generation. Its methods require the values that ParseScheme accepts.
type Scheme struct {
	Analyzer AnalyzerConfig `json:"analyzer"`
	Chunker  ChunkerConfig  `json:"chunker"`
	Scorer   ScorerConfig   `json:"scorer"`
	// Fields are sorted by name. No segment depends on them.
	Fields []AttributeField `json:"-"`
	// Overrides replace the sections above for their organizations. Only ResolveOrg and EncodeJSON consider them.
	Overrides []Override `json:"-"`
}

// AnalyzerConfig names a tokenizer and the filters that follow it, in order.
type AnalyzerConfig struct {
	Tokenizer string   `json:"tokenizer"`
	Filters   []string `json:"filters"`
	// StripHTML restricts titles and bodies to their visible text. Offsets remain those of the source.
	StripHTML bool `json:"strip_html,omitzero"`
}

// ChunkerConfig selects how a body is cut. Size and Overlap count tokens, and are 0 unless Type is ChunkerWindow.
type ChunkerConfig struct {
	Type    string `json:"type"`
	Size    int    `json:"size"`
	Overlap int    `json:"overlap"`
}

// ScorerConfig selects the scoring formula. K1 and B are 0 unless Type is ScorerBM25.
type ScorerConfig struct {
	Type       string  `json:"type"`
	K1         float64 `json:"k1"`
	B          float64 `json:"b"`
	TitleBoost float64 `json:"title_boost"`
	Boosts
}

// schemeJSON is the wire form of a Scheme. A nil pointer is an absent field.
type schemeJSON struct {
	Analyzer  analyzerJSON   `json:"analyzer"`
	Chunker   *chunkerJSON   `json:"chunker"`
	Scorer    *scorerJSON    `json:"scorer"`
	Fields    fieldsJSON     `json:"fields,omitzero"`
	Overrides []overrideJSON `json:"overrides,omitempty"`
}

type analyzerJSON struct {
	Tokenizer string   `json:"tokenizer"`
	Filters   []string `json:"filters"`
	StripHTML bool     `json:"strip_html,omitzero"`
}

type chunkerJSON struct {
	Type    string `json:"type"`
	Size    *int   `json:"size,omitzero"`
	Overlap *int   `json:"overlap,omitzero"`
}

type scorerJSON struct {
	Type       string   `json:"type"`
	K1         *float64 `json:"k1,omitzero"`
	B          *float64 `json:"b,omitzero"`
	TitleBoost *float64 `json:"title_boost"`
	boostsJSON
}

// ParseScheme decodes and validates a scheme and fills in its defaults. Errors name the offending field.
func ParseScheme(data []byte) (*Scheme, error) {
	var wire schemeJSON
	if err := decodeSchemeJSON(data, &wire); err != nil {
		return nil, err
	}
	scheme, err := parseSections(wire)
	if err != nil {
		return nil, err
	}
	if scheme.Overrides, err = parseOverrides(wire); err != nil {
		return nil, err
	}
	return scheme, nil
}

func parseSections(wire schemeJSON) (*Scheme, error) {
	analyzer, err := parseAnalyzer(wire.Analyzer)
	if err != nil {
		return nil, err
	}
	chunker, err := parseChunker(getOrDefault(wire.Chunker, chunkerJSON{Type: ChunkerDocument}))
	if err != nil {
		return nil, err
	}
	scorer, err := parseScorer(getOrDefault(wire.Scorer, scorerJSON{Type: ScorerBM25}))
	if err != nil {
		return nil, err
	}
	fields, err := parseFields(wire.Fields)
	if err != nil {
		return nil, err
	}
	return &Scheme{Analyzer: analyzer, Chunker: chunker, Scorer: scorer, Fields: fields}, nil
}

// EncodeJSON returns the canonical form of s, with every default spelled out: equal schemes have equal bytes.
func (s *Scheme) EncodeJSON() []byte {
	wire := s.encodeSections()
	wire.Fields, wire.Overrides = formatFields(s.Fields, nil), s.encodeOverrides()
	data, err := json.Marshal(wire, json.Deterministic(true))
	if err != nil {
		panic(fmt.Sprintf("scheme %+v is not encodable: %v", *s, err))
	}
	return data
}

func (s *Scheme) encodeSections() schemeJSON {
	wire := schemeJSON{
		Analyzer: analyzerJSON{Tokenizer: s.Analyzer.Tokenizer, Filters: append([]string{}, s.Analyzer.Filters...), StripHTML: s.Analyzer.StripHTML},
		Chunker:  &chunkerJSON{Type: s.Chunker.Type},
		Scorer:   &scorerJSON{Type: s.Scorer.Type, TitleBoost: &s.Scorer.TitleBoost, boostsJSON: formatBoosts(s.Scorer.Boosts)},
	}
	if s.Chunker.Type == ChunkerWindow {
		wire.Chunker.Size, wire.Chunker.Overlap = &s.Chunker.Size, &s.Chunker.Overlap
	}
	if s.Scorer.Type == ScorerBM25 {
		wire.Scorer.K1, wire.Scorer.B = &s.Scorer.K1, &s.Scorer.B
	}
	return wire
}

// GetAnalysisVersion counts the changes to what s makes of a text. Segments record it, and those of another version are
// indexed again.
func (s *Scheme) GetAnalysisVersion() (version uint16) {
	if s.Analyzer.StripHTML {
		version += 4
	}
	if s.Analyzer.Tokenizer == tokenizerWords {
		version += 2
	}
	for i, name := range s.Analyzer.Filters {
		if name == filterIdentifierParts {
			version += 2
		} else if name == filterFoldUnicode || isRepeatedBigramFilter(s.Analyzer.Filters, i) {
			version++
		}
	}
	return version
}

// MarshalJSON returns the result of EncodeJSON.
func (s *Scheme) MarshalJSON() ([]byte, error) { return s.EncodeJSON(), nil }

// decodeSchemeJSON rejects unknown, duplicate and differently capitalized fields.
func decodeSchemeJSON(data []byte, wire *schemeJSON) error {
	if len(bytes.TrimSpace(data)) == 0 {
		return errors.New("scheme is required")
	}
	err := json.Unmarshal(data, wire, json.RejectUnknownMembers(true))
	var semanticError *json.SemanticError
	switch {
	case err == nil:
		return nil
	case !errors.As(err, &semanticError):
		return fmt.Errorf("scheme is not valid JSON: %w", err)
	}
	field := "scheme" + strings.ReplaceAll(string(semanticError.JSONPointer), "/", ".")
	if errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("%.256s is an unknown field", field)
	}
	return fmt.Errorf("%s has an invalid type or is out of range", field)
}

func parseAnalyzer(wire analyzerJSON) (AnalyzerConfig, error) {
	config := AnalyzerConfig{Tokenizer: wire.Tokenizer, Filters: append([]string{}, wire.Filters...), StripHTML: wire.StripHTML}
	if err := checkChoice("analyzer.tokenizer", wire.Tokenizer, slices.Sorted(maps.Keys(tokenizers))...); err != nil {
		return config, err
	}
	if len(wire.Filters) > maxFilterCount {
		return config, fmt.Errorf("scheme.analyzer.filters has %d entries, expected at most %d", len(wire.Filters), maxFilterCount)
	}
	filterNames := slices.Sorted(maps.Keys(filters))
	for i, name := range wire.Filters {
		if err := checkChoice(fmt.Sprintf("analyzer.filters[%d]", i), name, filterNames...); err != nil {
			return config, err
		}
	}
	return config, nil
}

func parseChunker(wire chunkerJSON) (ChunkerConfig, error) {
	config := ChunkerConfig{Type: wire.Type}
	if err := checkChoice("chunker.type", wire.Type, ChunkerDocument, ChunkerParagraph, ChunkerWindow); err != nil {
		return config, err
	}
	if wire.Type != ChunkerWindow {
		if wire.Size != nil || wire.Overlap != nil {
			return config, fmt.Errorf("scheme.chunker.size and scheme.chunker.overlap do not apply to type %q", wire.Type)
		}
		return config, nil
	}
	config.Size, config.Overlap = getOrDefault(wire.Size, 200), getOrDefault(wire.Overlap, 0)
	if err := checkRange("chunker.size", config.Size, 1, maxWindowSize); err != nil {
		return config, err
	}
	minStride := (config.Size + maxWindowsPerToken - 1) / maxWindowsPerToken
	return config, checkRange("chunker.overlap", config.Overlap, 0, config.Size-minStride)
}

func parseScorer(wire scorerJSON) (ScorerConfig, error) {
	var config ScorerConfig
	if err := checkChoice("scorer.type", wire.Type, ScorerBM25, ScorerTFIDF); err != nil {
		return config, err
	}
	titleBoost := getOrDefault(wire.TitleBoost, 1)
	boosts, err := parseBoosts(wire.boostsJSON)
	if err := cmp.Or(checkRange("scorer.title_boost", titleBoost, 0, maxTitleBoost), err); err != nil {
		return config, err
	}
	// The calls to max turn negative zero, which has its own JSON encoding, into zero.
	config = ScorerConfig{Type: wire.Type, TitleBoost: max(titleBoost, 0), Boosts: boosts}
	if wire.Type != ScorerBM25 {
		if wire.K1 != nil || wire.B != nil {
			return config, fmt.Errorf("scheme.scorer.k1 and scheme.scorer.b do not apply to type %q", wire.Type)
		}
		return config, nil
	}
	k1, b := getOrDefault(wire.K1, 1.2), getOrDefault(wire.B, 0.75)
	if err := checkRange("scorer.k1", k1, 0, maxK1); err != nil {
		return config, err
	}
	config.K1, config.B = max(k1, 0), max(b, 0)
	return config, checkRange("scorer.b", b, 0, 1)
}

func getOrDefault[T any](value *T, defaultValue T) T {
	if value == nil {
		return defaultValue
	}
	return *value
}

func checkChoice(field, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("scheme.%s is %.64q, expected one of: %s", field, value, strings.Join(choices, ", "))
	}
	return nil
}

func checkRange[T int | float64](field string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("scheme.%s is %v, expected %v to %v", field, value, minimum, maximum)
	}
	return nil
}

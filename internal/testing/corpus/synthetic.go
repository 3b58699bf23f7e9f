package corpus

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Defaults of Config, which match the real-text corpus under benchmarks/realtext.
const (
	DefaultOrgCount  = 200
	DefaultMeanBytes = 6700
	DefaultSizeSigma = 1.0
	DefaultMinBytes  = 40
	DefaultMaxBytes  = 256 << 10
)

// Config describes a synthetic corpus. A zero field other than Seed and DocumentCount takes its
// default.
type Config struct {
	Seed          uint64
	DocumentCount int
	// OrgCount is reduced to DocumentCount if it is greater. The size of the organization of rank
	// r is proportional to 1/r, so the largest holds 17% of 200 organizations and 9% of 40,000.
	OrgCount int
	// OrgDocumentCounts, if set, lists the organizations' sizes, largest first. It replaces
	// DocumentCount and OrgCount.
	OrgDocumentCounts []int `json:",omitempty"`
	// MeanBytes and SizeSigma are the mean and the shape of the log-normal body size, which is
	// then clamped to between MinBytes and MaxBytes.
	MeanBytes int
	SizeSigma float64
	MinBytes  int
	MaxBytes  int
	Style     Style
}

const idPrefix = "t-"

type syntheticSource struct {
	config Config
	orgs   []Org
}

// NewSynthetic returns a Source that generates each document on demand, so its memory does not
// depend on config.DocumentCount.
func NewSynthetic(config Config) Source {
	config.MeanBytes = cmp.Or(config.MeanBytes, DefaultMeanBytes)
	config.SizeSigma = cmp.Or(config.SizeSigma, DefaultSizeSigma)
	config.MinBytes = cmp.Or(config.MinBytes, DefaultMinBytes)
	config.MaxBytes = cmp.Or(config.MaxBytes, DefaultMaxBytes)
	documentCounts := config.OrgDocumentCounts
	if len(documentCounts) == 0 {
		documentCounts = computeZipfSizes(min(cmp.Or(config.OrgCount, DefaultOrgCount), config.DocumentCount), config.DocumentCount)
	}
	orgs := make([]Org, len(documentCounts))
	config.DocumentCount = 0
	for i, count := range documentCounts {
		orgs[i] = Org{Name: fmt.Sprintf("org-%05d", i), FirstDocument: config.DocumentCount, DocumentCount: count}
		config.DocumentCount += count
	}
	return &syntheticSource{config: config, orgs: orgs}
}

// computeZipfSizes gives each organization one document and divides the others in proportion to
// 1/rank. The remainder goes to the first ranks, which keeps the sizes non-increasing.
func computeZipfSizes(orgCount, documentCount int) []int {
	harmonicSum := 0.0
	for rank := 1; rank <= orgCount; rank++ {
		harmonicSum += 1 / float64(rank)
	}
	sizes := make([]int, orgCount)
	remainder := documentCount
	for i := range sizes {
		sizes[i] = 1 + int(float64(documentCount-orgCount)/(harmonicSum*float64(i+1)))
		remainder -= sizes[i]
	}
	for i := range min(remainder, orgCount) {
		sizes[i]++
	}
	return sizes
}

func (s *syntheticSource) GetDocumentCount() int { return s.config.DocumentCount }

func (s *syntheticSource) GetOrgs() []Org { return s.orgs }

func (s *syntheticSource) GetID(index int) string { return idPrefix + strconv.Itoa(index) }

func (s *syntheticSource) FindDocument(org Org, id string) (int, bool) {
	index, err := strconv.Atoi(strings.TrimPrefix(id, idPrefix))
	return index, err == nil && org.HasDocument(index) && id == s.GetID(index)
}

// startDocument returns a writer that holds the title, and the size of the body.
func (s *syntheticSource) startDocument(index, revision int) (writer *textWriter, bodyBytes int) {
	writer = acquireTextWriter(mixBits(s.config.Seed)+uint64(index), uint64(revision))
	sigma := s.config.SizeSigma
	size := float64(s.config.MeanBytes) * math.Exp(sigma*writer.random.NormFloat64()-sigma*sigma/2)
	writer.writeSentence(3 + writer.random.IntN(5))
	return writer, min(max(int(size), s.config.MinBytes), s.config.MaxBytes)
}

func (s *syntheticSource) GetTitle(index int) string {
	writer, _ := s.startDocument(index, 0)
	defer writer.release()
	return string(writer.text)
}

func (s *syntheticSource) GetDocument(index int, revision int) Document {
	writer, bodyBytes := s.startDocument(index, revision)
	defer writer.release()
	title, body := writer.finishDocument(bodyBytes, s.config.Style)
	return Document{Org: s.orgs[FindOrg(s.orgs, index)].Name, ID: s.GetID(index), Title: title, Body: body}
}

const splitMixIncrement = 0x9e3779b97f4a7c15

// mixBits is the SplitMix64 output function, a bijection.
func mixBits(value uint64) uint64 {
	value += splitMixIncrement
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

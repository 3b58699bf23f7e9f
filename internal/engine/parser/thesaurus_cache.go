package parser

import (
	"context"
	"crypto/sha256"
	"unsafe"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// ThesaurusCache holds the analyzed synonyms of organizations, which take about 30 times their encoded size. Equal lists share an entry.
type ThesaurusCache struct {
	entries *otter.Cache[synonymsKey, *thesaurus]
}

type synonymsKey struct {
	analyzerHash xxh3.Uint128
	digest       [sha256.Size]byte
}

// NewThesaurusCache returns a cache of about maxBytes.
func NewThesaurusCache(maxBytes uint64) *ThesaurusCache {
	return &ThesaurusCache{otter.Must(&otter.Options[synonymsKey, *thesaurus]{
		MaximumWeight: maxBytes,
		Weigher:       func(_ synonymsKey, t *thesaurus) uint32 { return uint32(t.estimateSize()) },
		Executor:      func(maintain func()) { maintain() },
	})}
}

// loadThesaurus returns value under the analyzer of q. c may be nil.
func (c *ThesaurusCache) loadThesaurus(q *Query, value *synonym.Value, compounds *thesaurus) *thesaurus {
	analyzeSets := func(context.Context, synonymsKey) (*thesaurus, error) {
		sets, _ := synonym.DecodeSets(value.Encoded) // Only valid sets are written.
		return q.newThesaurus(sets, compounds), nil
	}
	// The loader never fails.
	var loaded *thesaurus
	if key := (synonymsKey{q.HashAnalyzer(), value.GetDigest()}); c == nil {
		loaded, _ = analyzeSets(context.Background(), key)
	} else {
		loaded, _ = c.entries.Get(context.Background(), key, otter.LoaderFunc[synonymsKey, *thesaurus](analyzeSets))
	}
	return loaded
}

// estimateSize returns about the bytes that t retains.
func (t *thesaurus) estimateSize() int {
	const fixedBytes, bytesPerNode, bytesPerEntry, bytesPerText = 512, 100, 96, 16
	byteCount := fixedBytes + len(t.entries)*bytesPerNode
	for i, set := range t.sets {
		for _, text := range set {
			byteCount += bytesPerEntry + len(text)
		}
		for _, spellings := range t.spellings[i] {
			byteCount += cap(spellings) * int(unsafe.Sizeof(analysis.Sequence{}))
			for _, spelling := range spellings {
				byteCount += cap(spelling.Terms)*int(unsafe.Sizeof(analysis.QueryTerm{})) + cap(spelling.Parts)*int(unsafe.Sizeof(analysis.QueryPart{})) +
					(len(spelling.Terms)+len(spelling.Parts))*bytesPerText
			}
		}
	}
	return byteCount
}

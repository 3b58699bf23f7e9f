package workload

import (
	"math/rand/v2"

	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// Mix selects the kinds of queries and edits. The empty value is StandardMix.
type Mix string

const (
	// StandardMix has searches by words and phrases, and edits that mostly replace the text.
	StandardMix Mix = "standard"
	// HelpdeskMix adds type-ahead, identifiers and sorted lists. Its edits mostly append a comment or change attributes.
	HelpdeskMix Mix = "helpdesk"
)

// The shares of HelpdeskMix.
const (
	typeAheadShare  = 0.15
	identifierShare = 0.1
	listShare       = 0.1
	widePageShare   = 1.0 / 3
	widePageLimit   = 25

	commentShare       = 0.4
	attributeEditShare = 0.35
)

// adaptSearch turns a query of StandardMix into one of m.
func (m Mix) adaptSearch(source corpus.Source, random *rand.Rand, org *orgLayout, search *history.Search) {
	if m != HelpdeskMix {
		return
	}
	switch draw := random.Float64(); {
	case draw < typeAheadShare:
		search.Query, search.MatchAny = corpus.NewPrefixQueryText(source, random, org.Org), false
	case draw < typeAheadShare+identifierShare:
		search.Query, search.MatchAny = corpus.NewIdentifierQueryText(source, random, org.Org), false
	case draw < typeAheadShare+identifierShare+listShare:
		// A list has one word, so that version 0.1.0, which cannot list without one, does the same work.
		search.Query, search.MatchAny = corpus.NewShapedQueryText(source, random, org.Org, corpus.WordShape), false
		search.Filter, search.Sort, search.CountsTotal = drawFilter(random), &history.Sort{Attribute: "updated", IsDescending: true}, true
	}
	if drawChance(random, widePageShare) {
		search.Limit = widePageLimit
	}
}

// drawRevision returns the revision of the text after an edit that is no delete.
func (m Mix) drawRevision(random *rand.Rand, revision int32) int32 {
	switch draw := random.Float64(); {
	case m != HelpdeskMix && draw < tagEditShare, m == HelpdeskMix && draw*(1-deleteShare) < attributeEditShare:
		return revision
	case m == HelpdeskMix && draw*(1-deleteShare) < attributeEditShare+commentShare:
		return history.AppendComment(revision)
	default:
		return history.ReplaceText(revision)
	}
}

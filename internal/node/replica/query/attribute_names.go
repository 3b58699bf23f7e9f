package query

import (
	"math"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// readableAttributes has the names of the attributes of the documents that one user may read in a view.
type readableAttributes struct {
	catalog    *catalog.View
	getSubject func() *catalog.Subject
	checkpoint func() error
	// maxWriteTimestamp is that of pb.PartitionRead.
	maxWriteTimestamp uint64
	matcher           *catalog.Matcher // nil until a name needs it
	byName            map[string]bool
	// err is the first error of checkpoint, after which no result is valid.
	err error
}

// HasAttribute requires a slot.
func (a *readableAttributes) HasAttribute(name string) bool {
	if _, isKnown := a.byName[name]; !isKnown && a.err == nil && a.catalog.HasAttribute(name) {
		if a.matcher == nil {
			a.matcher, a.byName = a.catalog.NewMatcher(a.getSubject(), nil), map[string]bool{}
		}
		a.byName[name], a.err = a.matcher.HasReadableAttribute(name, a.maxWriteTimestamp, a.checkpoint)
	}
	return a.byName[name]
}

// limitAttributeNames makes only readable documents decide which names in the query are attributes. Outside the home
// partition, that takes principals. If they are nil, all documents decide, and the router treats the result as a guess.
func (w *worker) limitAttributeNames(v *view, principals *pb.Principals, maxWriteTimestamp uint64) {
	if !parser.MayHaveCondition(w.request) || principals == nil && !v.isHome(w.request.Org) {
		return
	}
	v.replica.AddDependency(math.MaxUint64) // The names of attributes are not part of a view.
	v.attributes = &readableAttributes{catalog: v.Catalog, checkpoint: w.yieldIfDue, maxWriteTimestamp: maxWriteTimestamp, getSubject: func() *catalog.Subject {
		if v.isHome(w.request.Org) {
			return v.Catalog.ResolveUser(w.request.User)
		}
		return v.Catalog.NewSubject(principals)
	}}
}

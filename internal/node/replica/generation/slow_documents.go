package generation

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// A large document can keep its organization's round from ending for minutes. Its delete, or a text of at most half
// the size, cancels that work. Other edits do not, since a series of them would keep the round from ever ending.
const slowDocumentInterval = 250 * time.Millisecond

// watchLargeDocuments calls cancel once a large document of planned has shrunk. It watches until ctx ends.
func (o *orgIndex) watchLargeDocuments(ctx context.Context, cancel func(), planned task, source *catalog.View) {
	for _, ordinal := range planned.ordinals {
		entry := source.GetDocument(ordinal).Entry
		if getCost(entry) <= maxInlineRoundBytes {
			continue
		}
		o.largeDocuments.Store(entry.DocumentHash, &entry)
		o.generation.running.Go(func() {
			defer o.largeDocuments.CompareAndDelete(entry.DocumentHash, &entry)
			for ctxtime.TrySleep(ctx, slowDocumentInterval) {
				if current := o.org.GetView().GetDocument(ordinal).Entry; current.DocumentHash != entry.DocumentHash || isShrunk(entry, current.TextBytes) {
					cancel()
				}
			}
		})
	}
}

func isShrunk(entry catalog.Entry, textBytes uint32) bool { return textBytes <= entry.TextBytes/2 }

// CancelsIndexing reports whether a text of textBytes would end the running task of the document that it replaces.
func (g *Generation) CancelsIndexing(org *catalog.Org, documentHash uint64, textBytes uint32) bool {
	entry, isRunning := g.getOrgIndex(org).largeDocuments.Load(documentHash)
	return isRunning && isShrunk(*entry.(*catalog.Entry), textBytes)
}

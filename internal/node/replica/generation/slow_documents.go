package generation

import (
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A large document can keep its organization's round from ending for minutes. Its delete, or a text of at most half
// the size, cancels that work. Other edits do not, since a series of them would keep the round from ever ending.
const slowDocumentInterval = 250 * time.Millisecond

// minVisibleDuration is how long a large text counts as new after its task. No query indexes such a text itself, so a document
// that is replaced as soon as it is indexed would never be a hit.
const minVisibleDuration = time.Second

// MinSlowTextBytes keeps a document that has shrunk from counting as large. A shorter edit can also wait in a batch.
const MinSlowTextBytes = 128 << 10

// watchLargeDocuments calls cancel once a large document of planned has shrunk. It watches until ctx ends.
func (o *orgIndex) watchLargeDocuments(ctx context.Context, cancel func(), planned task, source *catalog.View) {
	for _, ordinal := range planned.ordinals {
		entry := source.GetDocument(ordinal).Entry
		if !o.isLargeDocument(entry.DocumentHash, entry.TextBytes) {
			continue
		}
		o.largeDocuments.Store(entry.DocumentHash, &entry)
		o.owner.running.Go(func() {
			defer o.largeDocuments.CompareAndDelete(entry.DocumentHash, &entry)
			for ctxtime.TrySleep(ctx, slowDocumentInterval) {
				if current := o.org.GetView().GetDocument(ordinal).Entry; current.DocumentHash != entry.DocumentHash || IsShrunk(entry.TextBytes, current.TextBytes) {
					cancel()
					return
				}
			}
			ctxtime.TrySleep(o.owner.context, minVisibleDuration)
		})
	}
}

// isLargeTextSupersededLocked reports whether another large text has replaced one of output, which has been added to the index.
func (o *orgIndex) isLargeTextSupersededLocked(output taskOutput) bool {
	if build.GetTotalCost(output.size) < MinSlowTextBytes {
		return false
	}
	view := o.org.GetView()
	return slices.ContainsFunc(output.indexed, func(ordinal search.Ordinal) bool {
		entry := view.GetDocument(catalog.Ordinal(ordinal)).Entry
		return o.isLargeDocument(entry.DocumentHash, entry.TextBytes) && o.isMissingLocked(catalog.Ordinal(ordinal), entry.TextTimestamp)
	})
}

// IsLargeText reports whether only a worker process indexes a text of textBytes.
func IsLargeText(textBytes uint32) bool {
	return build.GetCost(catalog.Entry{TextBytes: textBytes}) > maxInlineRoundBytes
}

// IsLargeDocument is IsLargeText, but also holds for a shorter text of a document that no query could index.
func (ix *Index) IsLargeDocument(org *catalog.Org, documentHash uint64, textBytes uint32) bool {
	o := ix.findOrgIndex(org)
	return o != nil && o.isLargeDocument(documentHash, textBytes)
}

// checkForLargeText sets largeRound if one of ordinals is large in view.
func (r *round) checkForLargeText(view *catalog.View, ordinals []catalog.Ordinal) {
	for _, ordinal := range ordinals {
		if entry := view.GetDocument(ordinal).Entry; r.orgIndex.isLargeDocument(entry.DocumentHash, entry.TextBytes) {
			r.orgIndex.largeRound.Store(r)
			return
		}
	}
}

func (o *orgIndex) isLargeDocument(documentHash uint64, textBytes uint32) bool {
	if textBytes < MinSlowTextBytes {
		return false
	}
	_, isSlow := o.slowDocuments.Load(documentHash)
	return isSlow || IsLargeText(textBytes)
}

// IsShrunk reports whether a text of textBytes is worth canceling the indexing of one of previousBytes.
func IsShrunk(previousBytes, textBytes uint32) bool { return textBytes <= previousBytes/2 }

// IsNewText reports whether the large text at key is not indexed yet, or has been searchable for less than minVisibleDuration.
func (ix *Index) IsNewText(org *catalog.Org, key store.TextKey) bool {
	o := ix.getOrgIndex(org)
	isPending := !o.subscription.GetBacklog().IsAfter(key.Timestamp)
	_, isWatched := o.largeDocuments.Load(key.Key.DocumentHash)
	return isPending || isWatched
}

// CancelsIndexing reports whether a text of textBytes would end the running task of the document that it replaces.
func (ix *Index) CancelsIndexing(org *catalog.Org, documentHash uint64, textBytes uint32) bool {
	o := ix.findOrgIndex(org)
	if o == nil {
		return false
	}
	entry, isRunning := o.largeDocuments.Load(documentHash)
	return isRunning && IsShrunk(entry.(*catalog.Entry).TextBytes, textBytes)
}

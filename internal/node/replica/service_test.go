package replica

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestSweepKeepsTextThatCatalogLists(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	next := *r.state.Load()
	view := next.catalog.GetView(splitOrg)
	readText := func() error {
		return n.store.ReadText(view.GetTextKey(view.GetDocument(0).Entry), func(_, _ []byte) error { return nil })
	}

	// The steps of applyEntry, with a sweep between the commit and the update of the catalog.
	r.applyMutex.Lock()
	batch := n.store.NewBatch(r.id)
	edit := &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, "0", 2, "edited", nil)}}
	writeErr := r.writeRecord(batch, edit, &applyResult{state: &next})
	swept := make(chan error, 1)
	go func() { swept <- n.sweepTexts(time.Now().Add(time.Minute)) }()
	time.Sleep(200 * time.Millisecond)
	readErr := readText()
	updateCatalog(next.catalog, batch.Updates)
	r.applyMutex.Unlock()
	storetest.Check(t, cmp.Or(<-swept, batch.Close(), writeErr, readErr))

	if err := readText(); !errors.Is(err, store.ErrTextNotFound) {
		t.Errorf("read after the sweep: error is %v, expected %v", err, store.ErrTextNotFound)
	}
}

package replica

import (
	"cmp"
	"errors"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

var sweepWaitPattern = regexp.MustCompile(`\.waitForApply\(.*\n.*\n.*\.sweepTexts\(`)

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
	// A goroutine that waits for a mutex does not end synctest.Wait, so this looks for its stack.
	stacks := make([]byte, 1<<20)
	for len(swept) == 0 && !sweepWaitPattern.Match(stacks[:runtime.Stack(stacks, true)]) {
		runtime.Gosched()
	}
	readErr := readText()
	updates, updateErr := completeUpdates(batch)
	applyUpdates(next.catalog, updates)
	r.applyMutex.Unlock()
	require.NoError(t, cmp.Or(<-swept, batch.Close(), writeErr, readErr, updateErr))

	if err := readText(); !errors.Is(err, store.ErrTextNotFound) {
		t.Errorf("read after the sweep: error is %v, expected %v", err, store.ErrTextNotFound)
	}
}

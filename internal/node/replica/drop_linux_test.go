package replica

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

func TestDropClosesFilesOnceTheLastViewIsReleased(t *testing.T) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	r := n.loadParent(100)
	configure := func(revision uint64, added ...*pb.Generation) {
		configuration := r.state.Load().configuration.CloneVT()
		configuration.Revision, configuration.LastGenerationId = revision, 2
		configuration.Generations = append(configuration.Generations[:1], added...)
		n.applyRecord(r, &pb.Record{Configuration: configuration})
	}
	isOpen := func() bool {
		descriptors, err := filepath.Glob("/proc/self/fd/*")
		require.NoError(t, err)
		return slices.ContainsFunc(descriptors, func(descriptor string) bool {
			path, _ := os.Readlink(descriptor) // It may have been closed since.
			return strings.Contains(path, filepath.Join(directory, "segments", "1", "2"))
		})
	}
	configure(2, &pb.Generation{Id: 2, Scheme: []byte(analysis.InitialSchemeJSON), Ready: true})
	dropped := r.state.Load().generations[2].Indexes[0]
	for deadline := time.Now().Add(time.Minute); !dropped.GetStatus().Built && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	view, err := dropped.PinView(t.Context(), splitOrg, time.Minute)
	if require.NoError(t, err); !isOpen() {
		t.Fatal("the built generation has no open file")
	}

	configure(3)
	r.drops.Wait()
	if _, err = view.Index.NewLookup(parser.ParseQuery(dropped.Scheme, "ticket", false).Plan).CollectStatistics(); err != nil || !isOpen() {
		t.Errorf("a query that began before the drop returned error %v, with isOpen=%t", err, isOpen())
	}
	view.Release()
	for deadline := time.Now().Add(time.Minute); isOpen(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a file of the dropped generation is still open")
		}
	}
	runtime.KeepAlive(view)
}

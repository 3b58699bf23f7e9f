package store_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestScrubWithoutSpaceForCopiesOverwritesOnlyUnreferencedTexts(t *testing.T) {
	memory := vfs.NewCrashableMem()
	writer := openIdleWriter(t, store.WrapAsFull(memory))
	for index := range 300 {
		org, body := "kept", "text"
		if index%3 != 1 {
			org, body = "erased", erasedMarker
		}
		writer.ApplyOperation(storetest.NewPut(org, fmt.Sprint(index), 1, body, nil))
	}
	require.NoError(t, writer.Sync())
	snapshot := writer.NewSnapshot(storetest.Partition)
	eraseAndSweep(t, writer, "erased")

	scrubbed := make(chan error, 1)
	go func() { scrubbed <- writer.ScrubFiles(t.Context()) }()
	require.Eventually(t, func() bool { return len(scrubbed) > 0 || snapshot.IsAwaited() }, time.Minute, time.Millisecond)
	_, err := snapshot.WriteTo(io.Discard)
	require.NoError(t, errors.Join(err, snapshot.Close(), <-scrubbed, readAllTexts(writer)))

	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	require.Empty(t, findFilesWithMarker(t, crashed))
	require.NoError(t, openIdleWriter(t, crashed).VerifyAllTexts(t.Context()))
}

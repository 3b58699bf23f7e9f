package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/backup"
)

func TestRepeatedChainOfAnEarlierReleaseIsSkippedUpToThePosition(t *testing.T) {
	r := &restorer{soughtPosition: "3"}
	require.True(t, r.mayPrecedeSoughtPosition(backup.Header{Version: backup.FeedVersion}))
	require.False(t, r.mayPrecedeSoughtPosition(backup.Header{Version: backup.FeedVersion, After: "2"}), "a single increment may overlap its parent")
	r.summary.SkippedBackupCount = 1
	require.True(t, r.mayPrecedeSoughtPosition(backup.Header{Version: backup.FeedVersion, After: "2"}))
	require.False(t, r.mayPrecedeSoughtPosition(backup.Header{Version: backup.FeedVersion, After: "3"}))
}

func TestRefusedIncrementIsSkippedOnlyIfItEndsBeforeThePosition(t *testing.T) {
	r := &restorer{soughtPosition: "3"}
	for position, expected := range map[string]bool{"": false, "2": true, "3": false, "4": false} {
		manifest := backup.BuildManifest(backup.FeedVersion, "", "1", position)
		require.Equal(t, expected, r.endsBeforeSoughtPosition(manifest), position)
	}
}

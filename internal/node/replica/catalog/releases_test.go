package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

func TestReleasesAreBoundedAndNeverTooEarly(t *testing.T) {
	const releaseCount = 5 * maxRecordedReleases
	var releases nameReleases
	for timestamp := keyspace.Timestamp(1); timestamp <= releaseCount; timestamp++ {
		releases.recordRelease(fmt.Append(nil, timestamp), timestamp)
		require.LessOrEqual(t, len(releases.byHash), maxRecordedReleases)
		require.LessOrEqual(t, releases.findLastRelease([]string{"other"}), max(timestamp, maxRecordedReleases/2)-maxRecordedReleases/2)
	}
	for timestamp := keyspace.Timestamp(1); timestamp <= releaseCount; timestamp++ {
		require.GreaterOrEqual(t, releases.findLastRelease([]string{"other", fmt.Sprint(timestamp)}), timestamp)
	}
}

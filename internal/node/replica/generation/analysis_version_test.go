package generation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestFilesOfAnotherAnalysisVersionAreIndexedAgain(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	// The files have version 0, as those that release 0.1.0 wrote for any scheme.
	for _, test := range []struct {
		option        string
		expectedCount int
	}{{`"strip_html":false,`, 200}, {`"strip_html":true,`, 0}} {
		f.index.Close()
		settings := newSettings(true)
		settings.Scheme = []byte(strings.Replace(analysis.BenchmarkSchemeJSON, `"filters"`, test.option+`"filters"`, 1))
		var err error
		f.index, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), settings)
		require.NoError(t, err)
		if status := f.index.GetStatus(); int(status.DocumentsDone) != test.expectedCount {
			t.Fatalf("%s status = %v, expected %d indexed documents", test.option, status, test.expectedCount)
		}
	}
	f.index.SetSettings(newSettings(false))
	f.requireIndexEqualsStore()
}

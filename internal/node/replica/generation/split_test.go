package generation

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestNewFileOfChildReplacesNoInheritedFile(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	child, attach, err := f.index.OpenChild(storetest.Partition+1, f.peers, f.catalog.CopySuffix(keyspace.Key{}), keyspace.Timestamp(f.writer.State.Clock))
	require.NoError(t, err)
	defer child.Close()
	attach()
	require.Positive(t, child.files.getTotalBytes())
	created, err := child.files.writeFile(func(output io.Writer) error { return segment.WriteFile(output, nil) })
	require.NoError(t, err)
	require.NoFileExists(t, created.path)
}

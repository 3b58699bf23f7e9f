package chunks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

func TestNodeWritesNoChunkToItsLocalDirectory(t *testing.T) {
	url := "file://" + t.TempDir()
	root, err := repository.ParseLocation(url)
	require.NoError(t, err)
	service := &Service{Opener: repository.NewOpener([]repository.Location{root})}
	// The directory is empty at first. Then it has a repository from a time at which this node was the controller.
	for range 2 {
		_, err = service.WriteChunk(t.Context(), &pb.WriteChunkRequest{Location: &pb.ChunkLocation{Url: url, RepositoryId: 1}})
		require.ErrorContains(t, err, "not the same storage on all nodes")
		_, err = service.Opener.CreateRepository(t.Context(), url, 1)
		require.NoError(t, err)
	}
}

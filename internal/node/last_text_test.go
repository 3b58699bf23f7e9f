package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const storePath = "state/replicas/store"

// findTextFile returns the path and the content of the text file of n that has word, or "".
func (n *testNode) findTextFile(word string) (string, []byte) {
	paths, err := filepath.Glob(filepath.Join(n.DataDirectory, storePath, "texts", "*"))
	require.NoError(n.t, err)
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(word)) {
			return path, content
		}
	}
	return "", nil
}

func (c *testCluster) waitUntilStored(word string, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.waitUntil(func() error {
			if path, _ := node.findTextFile(word); path == "" {
				return fmt.Errorf("node %s has no intact copy of the text", node.Listen)
			}
			return nil
		})
	}
}

// startWithLastIntactText returns a cluster whose third node is stopped, and has the only intact copy of a text with word.
// The others have not read theirs.
func startWithLastIntactText(t *testing.T) (c *testCluster, word string) {
	c, word = startCluster(t, 3), rand.Text()
	for _, node := range c.nodes[:2] {
		node.stopNode()
		node.SnapshotBytesPerSecond = 100_000
		node.startNode()
	}
	// The first text makes a snapshot take seconds at that rate.
	c.writePermission(storetest.NewPut(testOrg, "a", 1, string(newRandomHex(300_000)), nil))
	c.writePermission(storetest.NewPut(testOrg, "b", 1, word, nil))
	c.waitUntilStored(word, c.nodes...)
	time.Sleep(time.Second) // Indexing would find the damage, which makes the tests weaker, but does not fail them.
	c.nodes[2].stopNode()
	for _, node := range c.nodes[:2] {
		path, content := node.findTextFile(word)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("-"), int64(bytes.Index(content, []byte(word))))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return c, word
}

func newRandomHex(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data) // It never fails.
	return hex.AppendEncode(nil, data)
}

func TestDiscardedDataSuppliesATextWhoseDamageIsUnknown(t *testing.T) {
	for name, removedPath := range map[string]string{"from its store": "", "from its log": storePath} {
		t.Run(name, func(t *testing.T) {
			c, word := startWithLastIntactText(t)
			c.nodes[2].restartWith(func(directory string) error {
				if removedPath != "" {
					require.NoError(t, os.RemoveAll(filepath.Join(directory, removedPath)))
				}
				return os.WriteFile(filepath.Join(directory, stateName, identityFileName), []byte("damage"), 0o600)
			})
			c.waitUntilStored(word, c.nodes[:2]...)
			require.Eventually(t, func() bool {
				_, err := os.Stat(filepath.Join(c.nodes[2].DataDirectory, discardedName))
				return os.IsNotExist(err)
			}, testTimeout, commandRetryDelay)
		})
	}
}

func TestRescuedTextIsSentAndThenDeleted(t *testing.T) {
	c, word := startWithLastIntactText(t)
	// The snapshot for the empty disk finds the damage.
	holder := c.nodes[2]
	holder.restartWith(os.RemoveAll)
	var listed *pb.TextKeyList
	c.waitUntil(func() (err error) {
		listed, err = transport.Call(t.Context(), c.pool, transport.Target{Address: holder.Listen}, testTimeout, pb.NewPeerStoreClient,
			func(ctx context.Context, client pb.PeerStoreClient) (*pb.TextKeyList, error) {
				return client.ListUnreadableTexts(ctx, keyspace.FullRange.Encode())
			})
		if len(listed.GetKeys()) != 1 {
			return fmt.Errorf("the unreadable texts are %v, expected one: %w", listed, err)
		}
		return nil
	})

	// No node has the second key, as after an erasure.
	directory, erasedKey := filepath.Join(holder.DataDirectory, rescuedName), bytes.Clone(listed.Keys[0])
	erasedKey[len(erasedKey)-1] ^= 1
	require.NoError(t, os.Mkdir(directory, 0o700))
	for _, key := range [][]byte{listed.Keys[0], erasedKey} {
		text := &pb.StoredText{Key: key, Record: store.BuildTextRecord("b", storetest.NewPut(testOrg, "b", 1, word, nil).Content)}
		require.NoError(t, statefile.Write(vfs.Default, filepath.Join(directory, hex.EncodeToString(key)), "GSRT", text))
	}
	c.waitUntilStored(word, c.nodes...)
	c.waitUntil(func() error {
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			return fmt.Errorf("the rescued texts are %v: %w", entries, err)
		}
		return nil
	})
}

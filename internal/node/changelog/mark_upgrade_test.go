package changelog

import (
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkOfVersion1VouchesOnlyForLogWithoutIncarnation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasIncarnation, isBehindMark, isProven bool }{
		"current": {isProven: true}, "already upgraded": {hasIncarnation: true}, "old copy": {isBehindMark: true},
	} {
		t.Run(name, func(t *testing.T) {
			logFile, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, logFile.Close()) })
			c := startCluster(t, 1, 1, 1, 1, func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(logFile, nil)) })
			if host := c.getHost(nodeA); !test.hasIncarnation {
				// The host must not repeat its real incarnation.
				host.GetGroup(1).update(func() { host.incarnations.stateCount.Store(1 << 32) })
				require.NoError(t, host.waitUntilDurable(host.appendRecords(encodeIncarnationRecord(0))))
			}
			earlierCopy := c.copyDisk(nodeA)
			c.appendValues(1, 3, 0)
			c.stopNode(nodeA)
			if test.isBehindMark {
				c.nodes[nodeA].disk = earlierCopy
			}
			path := getMarkPath(c.markDirectory, c.nodes[nodeA].id)
			mark, err := os.ReadFile(path)
			require.NoError(t, err)
			mark = slices.Concat([]byte("GSHW\x01\x00\x00\x00"), mark[8:32])
			require.NoError(t, os.WriteFile(path, binary.LittleEndian.AppendUint32(mark, crc32.Checksum(mark, castagnoliTable)), 0o600))

			c.startNode(nodeA)
			logged, err := os.ReadFile(logFile.Name())
			require.NoError(t, err)
			require.Equal(t, test.isProven, !strings.Contains(string(logged), "the disk may be old"))
			require.Equal(t, test.isBehindMark, c.getHost(nodeA).isDiskStale)
			require.NotZero(t, c.getHost(nodeA).incarnations.own)
		})
	}
}

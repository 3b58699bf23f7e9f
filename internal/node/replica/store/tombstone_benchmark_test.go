package store_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// BenchmarkTombstone reports what remains on disk of a deleted document with an ACL of three principals. Use -benchtime 100000x.
func BenchmarkTombstone(b *testing.B) {
	for name, formatID := range map[string]func(index int) string{
		"ticket number": func(index int) string { return fmt.Sprint("ticket-", 1_000_000+index) },
		"UUID":          func(int) string { return fmt.Sprintf("%016x----%016x", rand.Uint64(), rand.Uint64()) },
	} {
		b.Run(name, func(b *testing.B) {
			b.Chdir(b.TempDir())
			writer := storetest.OpenWriter(b, vfs.Default)
			for index := 0; b.Loop(); index++ {
				id, version := formatID(index), 1_800_000_000_000+rand.Int64N(1e10)
				acl := &pb.ACL{Version: version, Allow: []string{"group:agents", fmt.Sprint("group:team-", rand.IntN(100)), fmt.Sprint("user:", rand.IntN(1e6))}}
				writer.ApplyOperation(storetest.NewPut("org", id, version, "text", acl))
				writer.ApplyOperation(storetest.NewDelete("org", id, version+1))
			}
			require.NoError(b, writer.SweepTexts(time.Now().Add(time.Hour)))
			require.NoError(b, writer.Sync())
			require.NoError(b, writer.CompactTables(b.Context()))
			var byteCount int64
			require.NoError(b, filepath.Walk(".", func(path string, info os.FileInfo, err error) error {
				if err == nil && filepath.Ext(path) == ".sst" {
					byteCount += info.Size()
				}
				return nil // A replaced table can vanish meanwhile.
			}))
			b.ReportMetric(float64(byteCount)/float64(b.N), "disk-bytes/op")
		})
	}
}

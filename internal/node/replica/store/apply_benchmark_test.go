package store_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// BenchmarkApplyEdit applies records of one put, with a new text and an unchanged ACL, to 10,000 documents in turn.
func BenchmarkApplyEdit(b *testing.B) {
	writer, puts := storetest.OpenWriterOnDisk(b, 0), make([]*pb.Operation, 10_000)
	for i := range puts {
		puts[i] = storetest.NewPut("org", fmt.Sprint("ticket-", i), 0, "Reset the VPN token.", &pb.ACL{Version: 1, Allow: []string{"group:agents", fmt.Sprint("user:", i)}})
	}
	var start, end syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &start))
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		put, batch := puts[i%len(puts)], writer.NewBatch(storetest.Partition)
		put.Version++
		put.Content.TextDigest[0]++
		writer.State.Clock++
		_, err := batch.ApplyOperation(put, keyspace.Timestamp(writer.State.Clock))
		if err = errors.Join(err, batch.Commit(writer.State), batch.Close()); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &end))
	b.ReportMetric(float64(end.Utime.Nano()+end.Stime.Nano()-start.Utime.Nano()-start.Stime.Nano())/float64(b.N), "cpu-ns/op")
}

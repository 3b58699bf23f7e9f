package replica

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// BenchmarkColdApply applies single edits of Zipf-distributed documents. It evicts the CPU caches before each, as the
// other requests of a serving node do. Run it with -benchtime 4000x.
func BenchmarkColdApply(b *testing.B) {
	const orgCount, documentsPerOrg, warmUpCount, evictedBytes = 20, 15_000, 20_000, 32 << 20
	n, random := openSplitNode(b, b.TempDir()), rand.New(rand.NewPCG(1, 2))
	r := n.openReplica(splitParentID)
	n.applyRecord(r, &pb.Record{InitialRange: keyspace.FullRange.Encode(), Configuration: &pb.Configuration{Revision: 1, Route: &pb.Route{}}})
	var version int64
	addPut := func(record *pb.Record, org, id int) *pb.Record {
		version++
		acl := &pb.ACL{Version: 1, Allow: []string{"group:agents", fmt.Sprint("user:", id/5)}}
		record.FormatVersion = store.RecordFormatVersion
		record.Operations = append(record.Operations, storetest.NewPut(fmt.Sprint("org-", org), fmt.Sprint("ticket-", id), version, fmt.Sprint(version), acl))
		return record
	}
	drawEdit := func() *pb.Record {
		return addPut(&pb.Record{}, random.IntN(orgCount), int(math.Pow(documentsPerOrg, random.Float64())))
	}
	for id := range documentsPerOrg {
		record := &pb.Record{}
		for org := range orgCount {
			addPut(record, org, id)
		}
		n.applyRecord(r, record)
	}
	for range warmUpCount {
		n.applyRecord(r, drawEdit())
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getThreadTime := func() int64 {
		var now unix.Timespec
		require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
		return now.Nano()
	}
	evicted, cpuNanoseconds := make([]byte, evictedBytes), int64(0)
	for b.Loop() {
		for i := 0; i < len(evicted); i += 64 {
			evicted[i]++
		}
		data, err := drawEdit().MarshalVT()
		require.NoError(b, err)
		start := getThreadTime()
		_, err = r.Apply([]changelog.Entry{{Index: r.stored.AppliedIndex + 1, Data: data}})
		cpuNanoseconds += getThreadTime() - start
		require.NoError(b, err)
	}
	b.ReportMetric(float64(cpuNanoseconds)/1000/float64(b.N), "cpu-µs/edit")
}

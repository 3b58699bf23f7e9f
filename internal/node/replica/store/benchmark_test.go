package store_test

import (
	"cmp"
	"errors"
	"flag"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

var benchmarkSeed = flag.Uint64("corpus-seed", 1, "seed of the corpus and the traffic of BenchmarkStore")

// storeBenchmark is a store on disk with the current put and text key of each document.
type storeBenchmark struct {
	*store.Store
	b         *testing.B
	directory string
	state     *pb.StoredPartition
	puts      []*pb.Operation
	keys      []store.TextKey
}

// BenchmarkStore runs a bulk load, reads, Zipf-distributed edits and the reads again. Run it with
// -benchtime 1x. CPU time and written bytes include compaction and garbage collection.
func BenchmarkStore(b *testing.B) {
	for name, config := range map[string]corpus.Config{
		"long":  {DocumentCount: 400_000},
		"short": {DocumentCount: 2_000_000, OrgCount: 2000, MeanBytes: 110, SizeSigma: 0.3, MinBytes: 60, MaxBytes: 200},
	} {
		b.Run(name, func(b *testing.B) {
			config.Seed = *benchmarkSeed
			s := openBenchmark(b, corpus.NewSynthetic(config))
			random := rand.New(rand.NewPCG(config.Seed, 0))
			s.measureWrites("load", 100, func(i int) int { return i })
			s.measureReads("loaded", random)
			zipf, documents := rand.NewZipf(random, 1.01, 100, uint64(len(s.puts)-1)), random.Perm(len(s.puts))
			s.measureWrites("edit", 1, func(int) int { return documents[zipf.Uint64()] })
			s.measureReads("edited", random)
		})
	}
}

func openBenchmark(b *testing.B, source corpus.Source) *storeBenchmark {
	count := source.GetDocumentCount()
	s := &storeBenchmark{b: b, directory: b.TempDir(), state: &pb.StoredPartition{}, puts: make([]*pb.Operation, count), keys: make([]store.TextKey, count)}
	var generators errgroup.Group
	for first := range 8 {
		generators.Go(func() error {
			for i := first; i < count; i += 8 {
				d := source.GetDocument(i, 0)
				s.puts[i] = &pb.Operation{
					Kind: pb.OperationKind_OPERATION_KIND_PUT, Org: d.Org, Id: d.ID, Acl: &pb.ACL{Version: 1, Allow: []string{"group:agents", "user:" + d.ID}},
					Content: document.EncodeContent([]byte(d.Title), []byte(d.Body), []byte("status open priority 3")),
				}
			}
			return nil
		})
	}
	var err error
	s.Store, err = store.Open(store.Config{FS: vfs.Default, Directory: s.directory, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { b.Error(err) }})
	require.NoError(b, errors.Join(err, generators.Wait()))
	b.Cleanup(func() { require.NoError(b, s.Close()) })
	return s
}

func (s *storeBenchmark) getUsage() (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(s.b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// waitUntilIdle returns after two seconds with almost no CPU use.
func (s *storeBenchmark) waitUntilIdle() {
	for {
		before, _ := s.getUsage()
		time.Sleep(2 * time.Second)
		if after, _ := s.getUsage(); after-before < 40*time.Millisecond {
			return
		}
	}
}

// measureWrites writes as many new texts as there are documents.
func (s *storeBenchmark) measureWrites(name string, batchSize int, pickDocument func(int) int) {
	s.waitUntilIdle()
	startCPU, startBytes := s.getUsage()
	var compressedBytes int
	for first := 0; first < len(s.puts); first += batchSize {
		batch := s.NewBatch(storetest.Partition)
		for i := first; i < first+batchSize; i++ {
			index := pickDocument(i)
			put := s.puts[index]
			put.Version++
			put.Content.TextDigest[0]++
			s.state.Clock++
			_, err := batch.ApplyOperation(put, keyspace.Timestamp(s.state.Clock))
			require.NoError(s.b, err)
			s.keys[index] = batch.Updates[len(batch.Updates)-1].Document.GetTextKey()
			compressedBytes += len(put.Content.Text)
		}
		require.NoError(s.b, errors.Join(batch.Commit(s.state), batch.Close()))
		if first%10_000 == 0 {
			require.NoError(s.b, s.SweepTexts(time.Now()))
		}
	}
	require.NoError(s.b, errors.Join(s.SweepTexts(time.Now()), s.Sync()))
	s.waitUntilIdle()
	endCPU, endBytes := s.getUsage()
	var diskBytes, textBytes int64
	for _, put := range s.puts {
		textBytes += int64(put.Content.TextBytes)
	}
	require.NoError(s.b, filepath.Walk(s.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			diskBytes += info.Size()
		}
		return err
	}))
	s.b.ReportMetric(float64((endCPU-startCPU).Microseconds())/float64(len(s.puts)), name+"-cpu-µs")
	s.b.ReportMetric(float64(endBytes-startBytes)/float64(compressedBytes), name+"-write-amplification")
	s.b.ReportMetric(float64(diskBytes)/float64(textBytes), name+"-disk/text")
}

func (s *storeBenchmark) measureReads(name string, random *rand.Rand) {
	measureOrder := func(order string, keys []store.TextKey) {
		start, _ := s.getUsage()
		for chunk := range slices.Chunk(keys, 4096) {
			if order == "sequence" {
				texts := make([]store.HintedText, len(chunk))
				for i, key := range chunk {
					texts[i].Key = key
				}
				list, err := s.ListTexts(texts)
				require.NoError(s.b, err)
				require.NoError(s.b, store.ReadListedTexts(list, func(int, store.TextKey, []byte, []byte) error { return nil }))
				continue
			}
			for _, key := range chunk {
				if err := s.ReadText(key, func(_, _ []byte) error { return nil }); err != nil {
					s.b.Fatal(err)
				}
			}
		}
		end, _ := s.getUsage()
		s.b.ReportMetric(float64((end-start).Microseconds())/float64(len(keys)), name+"-"+order+"-cpu-µs")
	}
	keys := slices.Clone(s.keys)
	measureOrder("ordinal", keys)
	slices.SortFunc(keys, func(a, b store.TextKey) int {
		return cmp.Or(cmp.Compare(a.Key.OrgHash, b.Key.OrgHash), cmp.Compare(a.Key.DocumentHash, b.Key.DocumentHash))
	})
	measureOrder("key", keys)
	measureOrder("sequence", keys)
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	measureOrder("random", keys[:200_000])
}

package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

// listStoredOrgs returns the organization of each line in the chunks of the backups up to lastSequence, listed or not.
func (f *fixture) listStoredOrgs(lastSequence uint64) (orgs []string) {
	source := f.newJob().repository
	for _, sequence := range listSequences(1, lastSequence) {
		chunks, err := source.ListChunks(f.t.Context(), repository.KindBackup, sequence)
		require.NoError(f.t, err)
		for _, chunk := range chunks {
			lines, err := source.ReadChunk(f.t.Context(), &pb.ChunkLocation{Kind: repository.KindBackup, Sequence: sequence, Chunk: chunk})
			require.NoError(f.t, err)
			for _, line := range lines {
				orgs = append(orgs, line.Org)
			}
		}
	}
	return orgs
}

func (f *fixture) countPendingErasures() uint64 {
	list, err := f.ListBackups(f.t.Context(), &pb.ListBackupsRequest{Url: f.url, Limit: 1})
	require.NoError(f.t, err)
	return list.PendingErasureCount
}

func (f *fixture) recordErasure(sequence uint64, org string) {
	require.NoError(f.t, f.newJob().repository.RecordErasures(f.t.Context(), sequence, []string{org}))
}

func TestErasureFinishesAnInterruptedPruning(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0, "erased")
	f.addBackup(2, 2, 0, "shop")
	chunksPath, savedPath := filepath.Join(f.directory, "chunks"), filepath.Join(t.TempDir(), "chunks")
	require.NoError(t, os.Rename(chunksPath, savedPath))
	require.NoError(t, f.newJob().repository.Prune(t.Context(), 2))
	require.NoError(t, os.Rename(savedPath, chunksPath))
	f.recordErasure(2, "erased")
	require.NoError(t, f.newJob().removeErasedLines(t.Context()))
	require.Equal(t, []string{"shop"}, f.listStoredOrgs(2))
}

// Backup 1 is committed, and backup 2 is unfinished.
func TestErasureDeletesTheTemporaryChunksOfEveryBackup(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0, "erased")
	f.addBackup(2, 2, 0, "erased")
	require.NoError(t, os.Remove(f.findObjects("backups/*-2")[0]))
	for _, directory := range f.findObjects("chunks/backups/*") {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "0000000000000007.1.tmp"), nil, 0o600))
	}
	require.Len(t, f.findObjects("chunks/backups/*/*.tmp"), 2)
	f.recordErasure(2, "erased")
	require.NoError(t, f.newJob().removeErasedLines(t.Context()))
	require.Empty(t, f.findObjects("chunks/backups/*/*.tmp"))
}

func TestDamagedPendingErasureBlocksNoOther(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0, "first", "second", "unknown", "shop")
	for index, org := range []string{"first", "second", "unknown"} {
		f.recordErasure(uint64(index+2), org)
	}
	for _, pattern := range []string{"pending-erasures/*-2-*", "pending-erasures/*-4-*", "erasures/*-4-*"} {
		f.damageObject("%s", pattern)
	}
	require.NotZero(t, f.countPendingErasures())
	require.True(t, repository.IsDamaged(f.newJob().removeErasedLines(t.Context())))
	require.Equal(t, []string{"", "", "unknown", "shop"}, f.listStoredOrgs(1))
	require.EqualValues(t, 1, f.countPendingErasures())
}

// The node has resumed after the erasure was completed.
func TestLateChunkHasNoErasedLines(t *testing.T) {
	f := newFixture(t)
	manifest := f.addBackup(1, 1, 0)
	f.recordErasure(2, "erased")
	j := f.newJob()
	require.NoError(t, j.removeErasedLines(t.Context()))
	_, err := j.repository.WriteChunk(t.Context(), j.repository.LocateChunk(manifest, nil), nil, []*pb.Operation{{Org: "erased"}, {Org: "shop"}})
	require.NoError(t, err)
	require.Equal(t, []string{"", "shop"}, f.listStoredOrgs(1))
}

// Backups 1 and 2 form a chain, and so do 3 and 4. Backup 2 has recorded an erasure.
func TestVerificationCountsOnlyBackupsWithTheirErasures(t *testing.T) {
	for name, test := range map[string]struct {
		change                      func(*fixture)
		backupCount, expectedDamage int
	}{
		"intact":                 {func(*fixture) {}, 4, 0},
		"damaged record":         {func(f *fixture) { f.damageObject("erasures/*") }, 2, 1},
		"missing record":         {func(f *fixture) { require.NoError(f.t, os.Remove(f.findObjects("erasures/*")[0])) }, 3, 1},
		"damaged pending record": {func(f *fixture) { f.damageObject("pending-erasures/*") }, 4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, result := newFixture(t), &pb.BackupTask{}
			f.addBackup(1, 1, 0)
			f.recordErasure(2, "erased")
			f.addManifest(&pb.BackupManifest{Kind: repository.KindBackup, Sequence: 2, FirstSequence: 1, CutId: 2, ParentCutId: 1, ErasedOrgs: []string{"erased"}})
			f.addBackup(3, 3, 0)
			f.addBackup(4, 3, 0)
			test.change(f)
			require.Equal(t, test.expectedDamage > 0, repository.IsDamaged(f.newJob().verifyBackups(t.Context(), 0, result)))
			require.EqualValues(t, test.backupCount, result.BackupCount)
			require.Len(t, result.Problems, test.expectedDamage)
			require.Equal(t, test.expectedDamage > 0, repository.IsDamaged(f.newJob().verifyBackups(t.Context(), 1, &pb.BackupTask{})))
		})
	}
}

func TestVerificationFindsAMissingPermanentErasure(t *testing.T) {
	f, result := newFixture(t), &pb.BackupTask{}
	f.addBackup(1, 1, 0)
	j := f.newJob()
	require.NoError(t, j.repository.RecordPermanentErasure(t.Context(), "erased"))
	require.NoError(t, j.verifyBackups(t.Context(), 0, &pb.BackupTask{}))
	require.NoError(t, os.Remove(f.findObjects("erasures/*")[0]))
	require.True(t, repository.IsDamaged(j.verifyBackups(t.Context(), 0, result)))
	require.Len(t, result.Problems, 1)
	isPermanent, err := j.repository.HasPermanentErasure(t.Context(), "erased")
	require.NoError(t, err)
	require.True(t, isPermanent)
}

func TestVerificationFindsADamagedCopyOfAPermanentErasure(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, 0)
	j := f.newJob()
	listProblems := func() []string {
		result := &pb.BackupTask{}
		require.True(t, repository.IsDamaged(j.verifyBackups(t.Context(), 0, result)))
		return result.Problems
	}
	require.NoError(t, j.repository.RecordPermanentErasure(t.Context(), "erased"))
	require.NoError(t, j.repository.RecordErasures(t.Context(), 2, []string{"erased"}))
	require.NoError(t, os.WriteFile(f.findObjects("erasure-copies/*")[0], []byte("damaged"), 0o600))
	require.Len(t, listProblems(), 1)
	require.NoError(t, os.Remove(f.findObjects("erasures/*")[0]))
	require.Len(t, listProblems(), 2)
	isPermanent, err := j.repository.HasPermanentErasure(t.Context(), "erased")
	require.NoError(t, err)
	require.True(t, isPermanent)
	require.NoError(t, j.repository.RecordPermanentErasure(t.Context(), "erased"))
	require.NoError(t, j.verifyBackups(t.Context(), 0, &pb.BackupTask{}))
}

func TestVerificationFindsAChunkThatArrivedAfterTheErasure(t *testing.T) {
	for _, test := range []struct {
		manifestName
		org          string
		problemCount int
	}{
		{manifestName{repository.KindBackup, 1}, "shop", 0}, {manifestName{repository.KindBackup, 1}, "erased", 1},
		{manifestName{repository.KindBackup, 2}, "erased", 1}, {manifestName{repository.KindBase, 2}, "erased", 1},
	} {
		f := newFixture(t)
		f.addBackup(1, 1, 0)
		manifest, j := &pb.BackupManifest{Kind: test.kind, Sequence: test.sequence}, f.newJob()
		eraseOrg := func() {
			require.NoError(t, j.repository.RecordErasures(t.Context(), 2, []string{"erased"}))
			require.NoError(t, j.removeErasedLines(t.Context()))
		}
		_, err := j.repository.WriteChunk(t.Context(), j.repository.LocateChunk(manifest, nil), keyspace.FullRange.Encode(), []*pb.Operation{{Org: test.org}})
		require.NoError(t, err)
		path, delayedPath := f.findObjects("chunks/*/*/*")[0], filepath.Join(t.TempDir(), "chunk")
		require.NoError(t, os.Rename(path, delayedPath))
		eraseOrg()
		require.NoError(t, os.Rename(delayedPath, path))

		result := &pb.BackupTask{}
		require.Equal(t, test.problemCount == 0, j.verifyBackups(t.Context(), 0, result) == nil)
		require.Len(t, result.Problems, test.problemCount)
		require.EqualValues(t, 1, result.BackupCount)
		eraseOrg()
		require.NoError(t, j.verifyBackups(t.Context(), 0, &pb.BackupTask{}))
	}
}

func TestVerificationFindsErasedLinesInAChunkThatWasPutBack(t *testing.T) {
	f, result := newFixture(t), &pb.BackupTask{}
	f.addBackup(1, 1, 0, "erased")
	path := f.findObjects("chunks/*/*/*")[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	f.recordErasure(2, "erased")
	j := f.newJob()
	require.NoError(t, j.verifyBackups(t.Context(), 0, &pb.BackupTask{}))
	require.NoError(t, j.removeErasedLines(t.Context()))
	require.NoError(t, j.verifyBackups(t.Context(), 0, &pb.BackupTask{}))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.True(t, repository.IsDamaged(j.verifyBackups(t.Context(), 0, result)))
	require.Len(t, result.Problems, 1)
	require.EqualValues(t, 1, result.BackupCount)
}

func TestVerificationReadsWhatTheNextBackupWouldAdopt(t *testing.T) {
	for _, isCheckpoint := range []bool{false, true} {
		f, result := newFixture(t), &pb.BackupTask{}
		f.addBackup(1, 1, 0)
		base, j := &pb.BackupManifest{Kind: repository.KindBase, Sequence: 2}, f.newJob()
		if f.addManifest(base, "shop"); isCheckpoint {
			require.NoError(t, os.Remove(f.findObjects("bases/*")[0]))
			require.NoError(t, j.repository.WriteCheckpoint(t.Context(), base))
		}
		require.NoError(t, j.verifyBackups(t.Context(), 0, &pb.BackupTask{}))
		f.damageObject("chunks/bases/*/*")
		require.True(t, repository.IsDamaged(j.verifyBackups(t.Context(), 0, result)))
		require.EqualValues(t, 1, result.BackupCount)
		f.addBackup(2, 2, 0)
		require.NoError(t, j.verifyBackups(t.Context(), 0, &pb.BackupTask{}))
	}
}

func TestEmptyRepositoryNeedsASecondReader(t *testing.T) {
	f := newFixture(t)
	j := f.newJob()
	f.nodes[1].hasStorageFailure.Store(true)
	require.NoError(t, j.checkNodes(t.Context()))
	f.nodes[2].hasStorageFailure.Store(true)
	require.ErrorContains(t, j.checkNodes(t.Context()), "only 1 of 3 nodes")
	f.addBackup(1, 1, 0)
	require.NoError(t, j.checkNodes(t.Context()))
}

func TestEmptyRepositoryThatANodeLacksIsRefused(t *testing.T) {
	f := newFixture(t)
	f.newJob()
	f.nodes[0].Opener = repository.NewOpener(nil)
	_, err := f.ListBackups(t.Context(), &pb.ListBackupsRequest{Url: f.url})
	require.ErrorContains(t, err, "outside the backup roots")
	f.addBackup(1, 1, 0)
	_, err = f.ListBackups(t.Context(), &pb.ListBackupsRequest{Url: f.url})
	require.NoError(t, err)
}

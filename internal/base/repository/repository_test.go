package repository

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func createTestRepository(t *testing.T) (_ *Repository, directory string) {
	directory = t.TempDir()
	r, err := NewOpener([]Location{{path: directory}}).CreateRepository(t.Context(), "file://"+directory, 1)
	require.NoError(t, err)
	return r, directory
}

func TestParseLocation(t *testing.T) {
	for text, expected := range map[string]string{
		"file:///a//b/./": "file:///a/b", "s3://backups": "s3://backups/", "S3://backups/a b/": "s3://backups/a%20b", "s3://backups/a%20b": "s3://backups/a%20b",
	} {
		location, err := ParseLocation(text)
		require.NoError(t, err)
		require.Equal(t, expected, location.String())
	}
	for _, text := range []string{
		"", "/a", "file://a", "file:a", "file://", "file:///a/../b", "file:///a/%2e%2e/b", "file:///a%00", "file:///%ff", "ftp://backups/a", "s3://", "s3://backups:9000/a",
		"s3://key:secret@backups/a", "s3://backups/a?key=secret", "s3://backups/a#b", "file:///" + strings.Repeat("a", maxURLBytes),
	} {
		_, err := ParseLocation(text)
		require.True(t, apierror.HasCode(err, apierror.InvalidRequest), text)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestRootContainsOnlyItsDescendants(t *testing.T) {
	for location, expected := range map[Location]bool{{"one", "/x"}: true, {"one", "/x/y"}: true, {"one", "/xy"}: false, {"one", "/"}: false, {"two", "/x"}: false, {"", "/x"}: false} {
		require.Equal(t, expected, Location{"one", "/x"}.contains(location), location)
	}
}

func TestDamagedOrMisplacedObjectIsDetected(t *testing.T) {
	r, directory := createTestRepository(t)
	require.NoError(t, r.CreateManifest(t.Context(), &pb.BackupManifest{Kind: KindBackup, Sequence: 1}))
	content, err := os.ReadFile(filepath.Join(directory, formatDescendingName("backups", 1)))
	require.NoError(t, err)
	requireDamaged := func(sequence uint64, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, formatDescendingName("backups", sequence)), content, 0o600))
		_, err := r.ReadManifest(t.Context(), KindBackup, sequence)
		require.True(t, IsDamaged(err) && !IsMissing(err), "error: %v", err)
	}
	requireDamaged(2, content)
	for index := range content {
		requireDamaged(1, content[:index])
		content[index] ^= 1
		requireDamaged(1, content)
		content[index] ^= 1
	}
}

func TestOnlyOneManifestGetsASequence(t *testing.T) {
	r, directory := createTestRepository(t)
	for _, sequence := range []uint64{9, 10, 10} {
		require.NoError(t, r.CreateManifest(t.Context(), &pb.BackupManifest{Kind: KindBackup, Sequence: sequence, CutId: 1}))
	}
	require.ErrorContains(t, r.CreateManifest(t.Context(), &pb.BackupManifest{Kind: KindBackup, Sequence: 10, CutId: 2}), "exists")
	for _, name := range []string{formatDescendingName("backups", 11) + ".1" + temporarySuffix, "backups/0", "backups/.DS_Store"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	latest, err := r.FindLatestSequence(t.Context(), KindBackup)
	require.NoError(t, err)
	require.EqualValues(t, 10, latest)
}

func TestConcurrentRedactionsUndoNoErasure(t *testing.T) {
	const orgCount = 16
	r, _ := createTestRepository(t)
	var lines []*pb.Operation
	for index := range orgCount + 1 {
		lines = append(lines, &pb.Operation{Org: fmt.Sprint(index)})
	}
	location := &pb.ChunkLocation{Kind: KindBackup, Sequence: 1}
	chunk, err := r.WriteChunk(t.Context(), location, nil, lines)
	require.NoError(t, err)
	location.Chunk = chunk
	var redactions errgroup.Group
	for index := range orgCount {
		redactions.Go(func() error { return r.RedactChunk(t.Context(), location, []string{fmt.Sprint(index)}) })
	}
	require.NoError(t, redactions.Wait())
	redacted, err := r.ReadChunk(t.Context(), location)
	require.NoError(t, err)
	require.Len(t, redacted, len(lines))
	for index, line := range redacted {
		require.Equal(t, index == orgCount, line.SizeVT() > 0, "line %d", index)
	}
}

// The read of a named pipe blocks like one from a silent file server.
func TestBlockedFileReadEndsWithItsContext(t *testing.T) {
	r, directory := createTestRepository(t)
	path := filepath.Join(directory, "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.True(t, apierror.HasCode(r.readMessage(ctx, "pipe", &pb.BackupManifest{}), apierror.StorageFailed))
	ctx, cancel = context.WithCancel(t.Context())
	cancel()
	require.True(t, apierror.HasCode(r.readMessage(ctx, "pipe", &pb.BackupManifest{}), apierror.Unavailable))
	require.NoError(t, pipe.Close())
}

func TestPruningSparesNestedRepository(t *testing.T) {
	outer, directory := createTestRepository(t)
	nested, err := NewOpener([]Location{{path: directory}}).CreateRepository(t.Context(), outer.URL+"/backups/staging", 2)
	require.NoError(t, err)
	require.NoError(t, nested.CreateManifest(t.Context(), &pb.BackupManifest{Kind: KindBackup, Sequence: 1}))
	require.NoError(t, outer.Prune(t.Context(), 2))
	_, err = nested.ReadManifest(t.Context(), KindBackup, 1)
	require.NoError(t, err)
}

func TestNewRepositoryMayHaveOnlyEmptyDirectories(t *testing.T) {
	directory := t.TempDir()
	opener := NewOpener([]Location{{path: directory}})
	require.NoError(t, os.MkdirAll(directory+"/search/empty", 0o700))
	_, err := opener.CreateRepository(t.Context(), "file://"+directory+"/search", 1)
	require.NoError(t, err)
	_, err = opener.CreateRepository(t.Context(), "file://"+directory, 1)
	require.ErrorContains(t, err, "neither empty nor a repository")
}

func TestDamagedPermanentErasureTakesItsNameFromANumberedRecord(t *testing.T) {
	r, directory := createTestRepository(t)
	require.NoError(t, r.RecordPermanentErasure(t.Context(), "shop"))
	paths, err := filepath.Glob(directory + "/erasures/*")
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 1))
	_, err = r.ReadErasedOrgs(t.Context(), 9)
	require.True(t, IsDamaged(err))
	require.NoError(t, r.RecordErasures(t.Context(), 2, []string{"other", "shop"}))
	orgs, err := r.ReadErasedOrgs(t.Context(), 9)
	require.NoError(t, err)
	require.Equal(t, []string{"shop"}, orgs)
}

// failingBucket fails every update with failure, until an object has been deleted.
type failingBucket struct {
	bucket
	failure error
}

func (b *failingBucket) updateObject(ctx context.Context, name string, modify func([]byte) ([]byte, error)) error {
	if b.failure != nil {
		return b.failure
	}
	return b.bucket.updateObject(ctx, name, modify)
}

func (b *failingBucket) deleteObjects(ctx context.Context, names []string) error {
	b.failure = nil
	return b.bucket.deleteObjects(ctx, names)
}

func TestPruningDeletesFirstOnlyOnAFullFilesystem(t *testing.T) {
	for failure, isPruned := range map[error]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EIO: false} {
		r, _ := createTestRepository(t)
		require.NoError(t, r.CreateManifest(t.Context(), &pb.BackupManifest{Kind: KindBackup, Sequence: 1}))
		r.bucket = &failingBucket{r.bucket, failure}
		require.Equal(t, isPruned, r.Prune(t.Context(), 2) == nil)
		_, err := r.ReadManifest(t.Context(), KindBackup, 1)
		require.Equal(t, isPruned, IsMissing(err))
		require.NoError(t, r.readMessage(t.Context(), descriptorName, r.Descriptor))
		require.Equal(t, isPruned, r.Descriptor.MinSequence == 2)
	}
}

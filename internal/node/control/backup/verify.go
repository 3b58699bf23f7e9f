package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

const maxListedProblemCount = 100

type manifestName struct {
	kind     pb.ManifestKind
	sequence uint64
}

// verification reads every object of some backups.
type verification struct {
	*job
	// completedErasures has the records whose lines have been removed.
	completedErasures repository.Erasures

	// mutex guards the fields below.
	mutex        sync.Mutex
	problems     []string
	problemCount int
	// intact has, without their chunks, the manifests whose objects are all intact.
	intact map[manifestName]*pb.BackupManifest
	// erasedOrgs has BackupManifest.ErasedOrgs by the sequence of each backup.
	erasedOrgs map[uint64][]string
	// A restorable backup starts after damagedErasureSequence, and is not before lostErasureSequence.
	damagedErasureSequence, lostErasureSequence uint64
}

func newVerification(j *job) *verification {
	return &verification{job: j, intact: map[manifestName]*pb.BackupManifest{}, erasedOrgs: map[uint64][]string{}}
}

// verifyBackups checks what a restore of the backup with sequence would read, or of any backup if that is 0.
func (j *job) verifyBackups(ctx context.Context, sequence uint64, result *pb.BackupTask) error {
	j.progress.step.Store(stepVerify)
	first, last, err := j.findBackups(ctx, sequence)
	if err != nil {
		return err
	}
	v := newVerification(j)
	if err := v.verifyObjects(ctx, first, last); err != nil {
		return err
	}
	if sequence == 0 {
		if err := v.verifyNextBackup(ctx); err != nil {
			return err
		}
		if err := v.verifyUnusedDirectories(ctx, last); err != nil {
			return err
		}
	}
	if v.problemCount > 0 {
		// A concurrent pruning may have deleted the objects.
		if j.repository, err = j.Opener.OpenRepository(ctx, j.repository.URL); err != nil {
			return err
		} else if j.repository.Descriptor.MinSequence > first {
			return j.verifyBackups(ctx, sequence, result)
		}
	}
	restorable := v.listRestorable(first, max(first, sequence), last)
	if result.BackupCount, result.Problems = uint64(len(restorable)), slices.Sorted(slices.Values(v.problems)); len(restorable) > 0 {
		result.Backup, err = j.summarizeBackup(ctx, restorable[len(restorable)-1])
	}
	if v.problemCount > 0 {
		err = apierror.New(apierror.BackupDamaged, "missing or damaged objects: %d; backups that can be restored: %d of %d; `genswitch backup create --full` takes one that needs none of those objects",
			v.problemCount, len(restorable), last+1-max(first, sequence))
	}
	j.recordOutcome(ctx, j.repository.URL, stepVerify, err)
	return err
}

// findBackups returns the range of sequences that the backup with sequence consists of, or that of all backups if it is 0.
func (j *job) findBackups(ctx context.Context, sequence uint64) (first, last uint64, err error) {
	if sequence == 0 {
		last, err = j.findLatestBackup(ctx)
		return j.repository.Descriptor.MinSequence, last, err
	}
	manifest, err := j.readBackup(ctx, sequence)
	return manifest.GetFirstSequence(), sequence, err
}

func (v *verification) verifyObjects(ctx context.Context, first, last uint64) error {
	records, err := v.repository.ListErasures(ctx, first)
	pending, pendingErr := v.repository.ListPendingErasures(ctx)
	if err := cmp.Or(err, pendingErr); err != nil {
		return err
	} else if len(pending) == 0 {
		v.completedErasures = records
	}
	if err := v.verifyManifests(ctx, repository.KindBackup, listSequences(first, last)); err != nil {
		return err
	}
	if err := v.readLaterErasures(ctx, last); err != nil {
		return err
	}
	if err := v.verifyErasures(ctx, first); err != nil {
		return err
	}
	var bases []uint64
	for _, manifest := range v.intact {
		if sequence := manifest.FirstSequence; v.intact[manifestName{repository.KindBackup, sequence}].GetParentCutId() != 0 && !slices.Contains(bases, sequence) {
			bases = append(bases, sequence)
		}
	}
	return v.verifyManifests(ctx, repository.KindBase, bases)
}

// readLaterErasures adds the erasures of the backups after last, whose records a restore of last needs too.
func (v *verification) readLaterErasures(ctx context.Context, last uint64) error {
	latest, err := v.repository.FindLatestSequence(ctx, repository.KindBackup)
	if err != nil {
		return err
	}
	manifests, ctx := errgroup.WithContext(ctx)
	manifests.SetLimit(maxConcurrentManifests)
	for _, sequence := range listSequences(last+1, latest) {
		manifests.Go(func() error {
			manifest, err := v.repository.ReadManifest(ctx, repository.KindBackup, sequence)
			if repository.IsDamaged(err) {
				return nil // That restore does not read it.
			} else if len(manifest.GetErasedOrgs()) > 0 {
				v.mutex.Lock()
				defer v.mutex.Unlock()
				v.erasedOrgs[sequence] = manifest.ErasedOrgs
			}
			return err
		})
	}
	return manifests.Wait()
}

// verifyErasures follows the verification of the backups from first on, since a record is written before its manifest.
func (v *verification) verifyErasures(ctx context.Context, first uint64) error {
	records, err := v.repository.ListErasures(ctx, first)
	pending, pendingErr := v.repository.ListPendingErasures(ctx)
	problems, permanentErr := v.repository.VerifyPermanentErasures(ctx)
	if err := cmp.Or(err, pendingErr, permanentErr); err != nil {
		return err
	}
	for _, problem := range problems {
		v.addProblem(problem)
	}
	lastSequenceByOrg := map[string]uint64{}
	for _, record := range records {
		for _, org := range record.Orgs {
			lastSequenceByOrg[org] = max(lastSequenceByOrg[org], record.Sequence)
		}
		if record.IsLost() {
			v.damagedErasureSequence = max(v.damagedErasureSequence, record.Sequence)
		}
	}
	for _, record := range slices.Concat(records, pending) {
		if record.Damage != nil {
			v.addProblem(record.Damage)
		}
	}
	for sequence, orgs := range v.erasedOrgs {
		index := slices.IndexFunc(orgs, func(org string) bool { return lastSequenceByOrg[org] < sequence })
		if index >= 0 && sequence > v.damagedErasureSequence {
			v.lostErasureSequence = max(v.lostErasureSequence, sequence)
			v.addProblem(apierror.New(apierror.BackupDamaged, "%s/erasures/ is missing the record of backup %d, so earlier backups would reopen organization %q: run `genswitch backup erase`",
				v.repository.URL, sequence, orgs[index]))
		}
	}
	return nil
}

// isReusable reads what a full backup would need if it were built on manifest, which is a base or a checkpoint. latest is the last backup.
func (j *job) isReusable(ctx context.Context, manifest *pb.BackupManifest, latest uint64) (bool, error) {
	v := newVerification(j)
	err := v.verifyChunks(ctx, manifest)
	if err == nil {
		err = v.verifyManifests(ctx, repository.KindBackup, listSequences(manifest.Sequence, latest))
	}
	return err == nil && v.problemCount == 0, err
}

func listSequences(first, last uint64) (sequences []uint64) {
	for sequence := first; sequence <= last; sequence++ {
		sequences = append(sequences, sequence)
	}
	return sequences
}

func (v *verification) verifyManifests(ctx context.Context, kind pb.ManifestKind, sequences []uint64) error {
	manifests, ctx := errgroup.WithContext(ctx)
	manifests.SetLimit(maxConcurrentManifests)
	for _, sequence := range sequences {
		manifests.Go(func() error { return v.verifyManifest(ctx, manifestName{kind, sequence}) })
	}
	return manifests.Wait()
}

func (v *verification) verifyManifest(ctx context.Context, name manifestName) error {
	manifest, err := v.repository.ReadManifest(ctx, name.kind, name.sequence)
	if err != nil {
		return v.recordDamage(err)
	}
	v.mutex.Lock()
	v.intact[name] = &pb.BackupManifest{CutId: manifest.CutId, ParentCutId: manifest.ParentCutId, FirstSequence: manifest.FirstSequence}
	if name.kind == repository.KindBackup && len(manifest.ErasedOrgs) > 0 {
		v.erasedOrgs[name.sequence] = manifest.ErasedOrgs
	}
	v.mutex.Unlock()
	return cmp.Or(v.verifyChunks(ctx, manifest), v.verifyUnlistedChunks(ctx, manifest))
}

// verifyNextBackup checks what a later backup would adopt unread: a base that no backup starts from yet, and the chunks of checkpoints.
func (v *verification) verifyNextBackup(ctx context.Context) error {
	latest, err := v.repository.FindLatestSequence(ctx, repository.KindBackup)
	latestBase, baseErr := v.repository.FindLatestSequence(ctx, repository.KindBase)
	if err := cmp.Or(err, baseErr); err != nil {
		return err
	}
	var firstSequence uint64
	for _, manifest := range v.intact {
		firstSequence = max(firstSequence, manifest.FirstSequence)
	}
	if latestBase > firstSequence {
		if err := v.verifyManifest(ctx, manifestName{repository.KindBase, latestBase}); err != nil {
			return err
		}
	}
	for kind, finishedSequence := range map[pb.ManifestKind]uint64{repository.KindBackup: latest, repository.KindBase: max(latestBase, firstSequence)} {
		checkpoint, err := v.repository.ReadCheckpoint(ctx, kind)
		if err == nil && checkpoint.GetSequence() > finishedSequence {
			err = v.verifyChunks(ctx, checkpoint)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyUnusedDirectories is verifyUnlistedChunks for the backup after last, and for the bases that no backup starts from.
func (v *verification) verifyUnusedDirectories(ctx context.Context, last uint64) error {
	if len(v.completedErasures) == 0 {
		return nil
	}
	bases, err := v.repository.ListBaseDirectories(ctx)
	if err != nil {
		return err
	}
	names := []manifestName{{repository.KindBackup, last + 1}}
	for _, sequence := range bases {
		names = append(names, manifestName{repository.KindBase, sequence})
	}
	for _, name := range slices.DeleteFunc(names, func(name manifestName) bool { return v.intact[name] != nil }) {
		manifest, err := v.repository.ReadManifest(ctx, name.kind, name.sequence)
		if repository.IsDamaged(err) {
			manifest, err = v.repository.ReadCheckpoint(ctx, name.kind)
		}
		if err == nil {
			err = v.verifyUnlistedChunks(ctx, &pb.BackupManifest{Kind: name.kind, Sequence: name.sequence, Chunks: manifest.GetChunks()})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listAbsentOrgs returns the organizations whose lines the completed erasures have removed from the chunks of manifest.
func (v *verification) listAbsentOrgs(manifest *pb.BackupManifest) []string {
	return slices.DeleteFunc(slices.Clone(v.completedErasures), func(record repository.ErasureRecord) bool { return record.Sequence < manifest.Sequence }).ListOrgs()
}

// verifyUnlistedChunks finds the erased lines of an earlier release's write that has reached the storage after the erasure. No restore reads them.
func (v *verification) verifyUnlistedChunks(ctx context.Context, manifest *pb.BackupManifest) error {
	absentOrgs := v.listAbsentOrgs(manifest)
	if len(absentOrgs) == 0 {
		return nil
	}
	unlisted, err := v.repository.ListUnlistedChunks(ctx, manifest)
	if err != nil {
		return err
	}
	for _, chunk := range unlisted {
		location := v.repository.LocateChunk(manifest, chunk)
		foundOrg, err := v.repository.FindOrgInChunk(ctx, location, absentOrgs)
		if err == nil && foundOrg != "" {
			err = v.reportErasedLines(ctx, location, foundOrg)
		}
		if err != nil && !repository.IsDamaged(err) {
			return err
		}
	}
	return nil
}

// verifyChunks also finds the erased lines of a chunk that has been put back, or overwritten by a late write.
func (v *verification) verifyChunks(ctx context.Context, manifest *pb.BackupManifest) error {
	absentOrgs := v.listAbsentOrgs(manifest)
	return visitChunks(manifest, func(chunk *pb.ChunkInfo) error {
		location := v.repository.LocateChunk(manifest, chunk)
		reply, err := v.scanChunk(ctx, &pb.ScanChunkRequest{Location: location, AbsentOrgs: selectOrgsInRange(absentOrgs, chunk)})
		if err == nil && reply.FoundOrg != "" {
			err = v.reportErasedLines(ctx, location, reply.FoundOrg)
		}
		return v.recordDamage(err, manifestName{manifest.Kind, manifest.Sequence})
	})
}

// reportErasedLines reads the chunk at location again: an erasure's record precedes its pending one, so a running one can have counted as completed.
func (v *verification) reportErasedLines(ctx context.Context, location *pb.ChunkLocation, org string) error {
	if pending, err := v.repository.ListPendingErasures(ctx); err != nil || slices.Contains(pending.ListOrgs(), org) {
		return err
	}
	foundOrg, err := v.repository.FindOrgInChunk(ctx, location, []string{org})
	if foundOrg != "" {
		v.addProblem(apierror.New(apierror.BackupDamaged, "chunk %016x of backup %d has lines of the erased organization %q: run `genswitch backup erase`", location.Chunk.Id, location.Sequence, org))
	}
	return err
}

// recordDamage returns err unless it is about a missing or damaged object.
func (v *verification) recordDamage(err error, affected ...manifestName) error {
	if !repository.IsDamaged(err) {
		return err
	}
	v.addProblem(err, affected...)
	return nil
}

func (v *verification) addProblem(err error, affected ...manifestName) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.problemCount++; v.problemCount <= maxListedProblemCount {
		v.problems = append(v.problems, describeFailure(err))
	}
	for _, name := range affected {
		delete(v.intact, name)
	}
}

// listRestorable returns the backups from minSequence to last whose chains are intact.
func (v *verification) listRestorable(first, minSequence, last uint64) (sequences []uint64) {
	// The backups from chainStart on are intact, and each continues the previous one.
	for sequence, chainStart := first, first; sequence <= last; sequence++ {
		manifest := v.intact[manifestName{repository.KindBackup, sequence}]
		if manifest == nil {
			continue
		} else if previous := v.intact[manifestName{repository.KindBackup, sequence - 1}]; previous == nil || previous.CutId != manifest.ParentCutId {
			chainStart = sequence
		}
		start := manifest.FirstSequence
		if sequence >= max(minSequence, v.lostErasureSequence) && start >= max(chainStart, v.damagedErasureSequence+1) &&
			(v.intact[manifestName{repository.KindBackup, start}].ParentCutId == 0 || v.intact[manifestName{repository.KindBase, start}] != nil) {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

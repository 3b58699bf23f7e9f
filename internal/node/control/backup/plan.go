package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cluster/cut"
)

const (
	// maxUploadChunkCount bounds the memory of a plan. An upload ends with the first possible backup beyond it.
	maxUploadChunkCount = 200_000
	// One further stream has the erasures.
	maxChunkStreamCount = api.MaxUploadStreamCount - 1
)

// uploadPlan joins consecutive manifests into one upload, in which the later line of a register wins.
type uploadPlan struct {
	upload   *pb.RestoreUpload
	position string
	// manifest is that of the last backup. It is nil in an upload of erasures only.
	manifest      *pb.BackupManifest
	firstSequence uint64
	streams       []chunkStream
	erasedOrgs    []string
	// omitsLostErasures lets the upload end although an erasure record is damaged.
	omitsLostErasures bool
}

// chunkStream has, in order, all chunks with lines of keys.
type chunkStream struct {
	keys   keyspace.Range
	chunks []*pb.ChunkLocation
}

// planUpload returns the same plan for an unfinished upload of current, unless that goes beyond target or has only erasures.
func (j *job) planUpload(ctx context.Context, current *pb.Restore, target *pb.BackupManifest) (_ *uploadPlan, err error) {
	minSequence := max(j.repository.Descriptor.MinSequence, current.LastBackup.GetSequence()+1)
	if unfinished := current.Upload.GetSequence(); unfinished >= minSequence && unfinished < target.Sequence {
		if target, err = j.repository.ReadManifest(ctx, repository.KindBackup, unfinished); err != nil {
			return nil, err
		}
	}
	manifests, err := j.readChain(ctx, current, target)
	if err != nil {
		return nil, err
	}
	last, scope := manifests[len(manifests)-1], keyspace.GetScopeRange(current.Source.Org)
	plan := j.newPlan(current, last.Sequence, last.StartTime, cut.FormatPosition(last.CutId, j.repository.Descriptor.ClusterId), manifests[0].Sequence)
	plan.manifest = last
	var chunks []*pb.ChunkLocation
	for _, manifest := range manifests {
		plan.erasedOrgs = mergeNames(plan.erasedOrgs, manifest.ErasedOrgs)
		for _, chunk := range manifest.Chunks {
			if keyspace.DecodeRange(chunk.Range).Overlaps(scope) {
				chunks, plan.upload.MaxLineCount = append(chunks, j.repository.LocateChunk(manifest, chunk)), plan.upload.MaxLineCount+chunk.LineCount
			}
		}
	}
	plan.setStreams(divideIntoStreams(scope, chunks))
	return plan, nil
}

// newPlan returns an upload that takes current to the backup with sequence, startTime and position. setStreams completes it.
func (j *job) newPlan(current *pb.Restore, sequence uint64, startTime int64, position string, firstSequence uint64) *uploadPlan {
	return &uploadPlan{
		upload:   &pb.RestoreUpload{FormatVersion: backup.CutVersion, After: current.Position, Sequence: sequence, StartTime: startTime},
		position: position, firstSequence: firstSequence,
	}
}

func (p *uploadPlan) setStreams(streams []chunkStream) {
	p.streams = streams
	p.upload.StreamCount, p.upload.Fingerprint = uint32(len(streams)+1), p.computeFingerprint()
}

// readChain returns the manifests that lead from the last complete backup of current toward target.
func (j *job) readChain(ctx context.Context, current *pb.Restore, target *pb.BackupManifest) (manifests []*pb.BackupManifest, _ error) {
	first, position, chunkCount := current.LastBackup.GetSequence()+1, current.Position, 0
	if current.LastBackup == nil {
		first = target.FirstSequence
	}
	if first < j.repository.Descriptor.MinSequence {
		return nil, newBrokenChainError("backup %d has been pruned", first)
	}
	for sequences := range slices.Chunk(listSequences(first, target.Sequence), maxConcurrentManifests) {
		read, errs := j.readManifests(ctx, sequences)
		for i, manifest := range read {
			if errs[i] == nil && position != "" && position != cut.FormatPosition(manifest.ParentCutId, j.repository.Descriptor.ClusterId) {
				errs[i] = newBrokenChainError("backup %d does not continue the previous one, as after a recovery of its cluster", manifest.Sequence)
			}
			// A base is complete only with the backups that were taken meanwhile.
			mayEnd := len(manifests) > 0 && (current.LastBackup != nil || manifests[len(manifests)-1].FirstSequence == first)
			if mayEnd && (errs[i] != nil || chunkCount > maxUploadChunkCount) {
				return j.prependBase(ctx, current, manifests)
			} else if errs[i] != nil {
				return nil, errs[i]
			}
			if len(manifests) > 0 {
				manifests[len(manifests)-1].Configuration = nil
			}
			manifests, chunkCount = append(manifests, manifest), chunkCount+len(manifest.Chunks)
			position = cut.FormatPosition(manifest.CutId, j.repository.Descriptor.ClusterId)
		}
	}
	return j.prependBase(ctx, current, manifests)
}

func newBrokenChainError(format string, arguments ...any) error {
	return apierror.New(apierror.RestoreConflict, format+": cancel the restore, and start it again", arguments...)
}

func (j *job) readManifests(ctx context.Context, sequences []uint64) ([]*pb.BackupManifest, []error) {
	manifests, errs := make([]*pb.BackupManifest, len(sequences)), make([]error, len(sequences))
	var reads sync.WaitGroup
	for i, sequence := range sequences {
		reads.Go(func() { manifests[i], errs[i] = j.repository.ReadManifest(ctx, repository.KindBackup, sequence) })
	}
	reads.Wait()
	return manifests, errs
}

func (j *job) prependBase(ctx context.Context, current *pb.Restore, manifests []*pb.BackupManifest) ([]*pb.BackupManifest, error) {
	if current.LastBackup != nil || manifests[0].ParentCutId == 0 {
		return manifests, nil
	}
	base, err := j.repository.ReadManifest(ctx, repository.KindBase, manifests[0].Sequence)
	return slices.Insert(manifests, 0, base), err
}

// divideIntoStreams divides scope where chunks start, so that most chunks belong to one stream.
func divideIntoStreams(scope keyspace.Range, chunks []*pb.ChunkLocation) (streams []chunkStream) {
	firstKeys := []keyspace.Key{scope.First}
	for _, location := range chunks {
		firstKeys = append(firstKeys, keyspace.DecodeRange(location.Chunk.Range).Intersect(scope).First)
	}
	slices.SortFunc(firstKeys, keyspace.Key.Compare)
	firstKeys = slices.Compact(firstKeys)
	for i, count := 0, min(len(firstKeys), maxChunkStreamCount); i < count; i++ {
		first := firstKeys[i*len(firstKeys)/count]
		if streams = append(streams, chunkStream{keys: keyspace.Range{First: first, Last: scope.Last}}); i > 0 {
			streams[i-1].keys.Last = first.GetPrevious()
		}
	}
	for _, location := range chunks {
		keys := keyspace.DecodeRange(location.Chunk.Range)
		index, _ := slices.BinarySearchFunc(streams, keys.First, func(stream chunkStream, key keyspace.Key) int { return stream.keys.Last.Compare(key) })
		for ; index < len(streams) && streams[index].keys.Overlaps(keys); index++ {
			streams[index].chunks = append(streams[index].chunks, location)
		}
	}
	return streams
}

// computeFingerprint covers all that decides the stream and the index of a line.
func (p *uploadPlan) computeFingerprint() string {
	var hasher xxh3.Hasher
	// An unfinished upload of cluster version 1, whose lines have other indexes, lacks this line and so starts again.
	_, _ = fmt.Fprintln(&hasher, "fixed indexes")
	for _, stream := range p.streams {
		_, _ = fmt.Fprintln(&hasher, stream.keys) // A Hasher never fails.
		for _, location := range stream.chunks {
			_, _ = fmt.Fprintln(&hasher, location.Chunk.Id)
		}
	}
	return fmt.Sprintf("%016x@%s", hasher.Sum64(), p.position)
}

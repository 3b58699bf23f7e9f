package repository

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	chunksDirectory = "chunks"
	// cancellationDelay lets a node whose caller has left finish a chunk, and check it against the erasures.
	cancellationDelay = 5 * time.Second
)

func formatChunkDirectory(kind pb.ManifestKind, sequence uint64) string {
	return fmt.Sprintf("%s/%s/%012d", chunksDirectory, directoryByKind[kind], sequence)
}

func formatChunkName(kind pb.ManifestKind, sequence, id uint64) string {
	return fmt.Sprintf("%s/%016x", formatChunkDirectory(kind, sequence), id)
}

// LocateChunk returns how a node finds a chunk of manifest. chunk is nil for a new one.
func (r *Repository) LocateChunk(manifest *pb.BackupManifest, chunk *pb.ChunkInfo) *pb.ChunkLocation {
	return &pb.ChunkLocation{Url: r.URL, RepositoryId: r.Descriptor.RepositoryId, Kind: manifest.Kind, Sequence: manifest.Sequence, Chunk: chunk}
}

// delayCancellation returns a context that ends cancellationDelay after parent.
func delayCancellation(parent context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(cancellationDelay, cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}

// WriteChunk stores lines, whose keys are in keys, under a new ID. It leaves none of an organization whose erasure is recorded.
func (r *Repository) WriteChunk(ctx context.Context, location *pb.ChunkLocation, keys *pb.KeyRange, lines []*pb.Operation) (*pb.ChunkInfo, error) {
	written := &pb.ChunkLocation{Kind: location.Kind, Sequence: location.Sequence, Chunk: &pb.ChunkInfo{Id: rand.Uint64(), Range: keys, LineCount: uint64(len(lines))}}
	ctx, cancel := delayCancellation(ctx)
	defer cancel()
	byteCount, writeErr := r.writeMessage(ctx, formatChunkName(written.Kind, written.Sequence, written.Chunk.Id), &pb.BackupChunk{Lines: lines}, false)
	written.Chunk.ByteCount = uint64(byteCount)
	// An erasure is recorded before it lists the chunks. So either it finds this one, or this call finds its record, however long the node was paused.
	records, err := r.ListErasures(ctx, location.Sequence)
	if orgs := records.ListOrgs(); slices.ContainsFunc(lines, func(line *pb.Operation) bool { return slices.Contains(orgs, line.Org) }) {
		err = r.RedactChunk(ctx, written, orgs)
	}
	return written.Chunk, cmp.Or(writeErr, err)
}

// ReadChunk returns the verified lines of a chunk.
func (r *Repository) ReadChunk(ctx context.Context, location *pb.ChunkLocation) ([]*pb.Operation, error) {
	chunk := &pb.BackupChunk{}
	err := r.readMessage(ctx, formatChunkName(location.Kind, location.Sequence, location.Chunk.GetId()), chunk)
	return chunk.Lines, err
}

// RedactChunk empties the lines of orgs, so that every other line keeps its index. It succeeds for a missing chunk.
func (r *Repository) RedactChunk(ctx context.Context, location *pb.ChunkLocation, orgs []string) error {
	chunk := &pb.BackupChunk{}
	err := r.updateMessage(ctx, formatChunkName(location.Kind, location.Sequence, location.Chunk.GetId()), chunk, func() (isChanged bool) {
		for _, line := range chunk.Lines {
			if slices.Contains(orgs, line.Org) {
				line.Reset()
				isChanged = true
			}
		}
		return isChanged
	})
	if IsMissing(err) {
		return nil
	}
	return err
}

// ListChunks returns what is stored for a manifest that is unfinished or damaged. Only the IDs are known.
func (r *Repository) ListChunks(ctx context.Context, kind pb.ManifestKind, sequence uint64) (chunks []*pb.ChunkInfo, _ error) {
	for name, err := range r.listObjects(ctx, formatChunkDirectory(kind, sequence)) {
		if err != nil {
			return nil, err
		}
		if id, err := strconv.ParseUint(path.Base(name), 16, 64); err == nil {
			chunks = append(chunks, &pb.ChunkInfo{Id: id, Range: keyspace.FullRange.Encode()})
		}
	}
	return chunks, nil
}

// ListBaseDirectories returns the sequences of the bases that have chunks, including unfinished ones.
func (r *Repository) ListBaseDirectories(ctx context.Context) (sequences []uint64, _ error) {
	for name, err := range r.listObjects(ctx, path.Dir(formatChunkDirectory(KindBase, 0))) {
		if err != nil {
			return nil, err
		}
		if sequence, err := strconv.ParseUint(path.Base(path.Dir(name)), 10, 64); err == nil && !slices.Contains(sequences, sequence) {
			sequences = append(sequences, sequence)
		}
	}
	return sequences, nil
}

// DeleteTemporaryChunks deletes what interrupted writes have left beside the chunks of an unfinished manifest.
func (r *Repository) DeleteTemporaryChunks(ctx context.Context, kind pb.ManifestKind, sequence uint64) error {
	return r.deleteSelected(ctx, formatChunkDirectory(kind, sequence), func(name string) (isDeleted, isLast bool) { return strings.HasSuffix(name, temporarySuffix), false })
}

// DeleteUnlistedChunks deletes what failed attempts have left beside the chunks of a committed manifest.
func (r *Repository) DeleteUnlistedChunks(ctx context.Context, manifest *pb.BackupManifest) error {
	isListed := map[string]bool{}
	for _, chunk := range manifest.Chunks {
		isListed[formatChunkName(manifest.Kind, manifest.Sequence, chunk.Id)] = true
	}
	return r.deleteSelected(ctx, formatChunkDirectory(manifest.Kind, manifest.Sequence), func(name string) (isDeleted, isLast bool) { return !isListed[name], false })
}

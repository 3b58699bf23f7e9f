package repository

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const chunksDirectory = "chunks"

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

// WriteChunk stores lines, whose keys are in keys, under a new ID. It empties those of each organization whose erasure is recorded.
//
// An erasure is recorded before it lists the chunks, and this call reserves its name before it lists the records. So either it finds the
// record, or the erasure finds the chunk or revokes the reservation, however long the node or its request is delayed.
func (r *Repository) WriteChunk(ctx context.Context, location *pb.ChunkLocation, keys *pb.KeyRange, lines []*pb.Operation) (*pb.ChunkInfo, error) {
	id := rand.Uint64()
	name := formatChunkName(location.Kind, location.Sequence, id)
	var byteCount int
	placeholder, err := encodeObject(name, &pb.BackupChunk{})
	if err == nil {
		err = r.bucket.writeReserved(ctx, name, placeholder, func(ctx context.Context) ([]byte, error) {
			records, err := r.ListErasures(ctx, location.Sequence)
			if err != nil {
				return nil, err
			}
			chunk := &pb.BackupChunk{Lines: slices.Clone(lines)}
			redactLines(chunk, records.ListOrgs())
			content, err := encodeObject(name, chunk)
			byteCount = len(content)
			return content, err
		})
	}
	if err != nil {
		return nil, r.convertError(name, err)
	}
	written := &pb.ChunkLocation{Kind: location.Kind, Sequence: location.Sequence, Chunk: &pb.ChunkInfo{Id: id, Range: keys, LineCount: uint64(len(lines)), ByteCount: uint64(byteCount)}}
	// An erasure by an earlier release revokes no placeholder.
	records, err := r.ListErasures(ctx, location.Sequence)
	if orgs := records.ListOrgs(); slices.ContainsFunc(lines, func(line *pb.Operation) bool { return slices.Contains(orgs, line.Org) }) {
		err = r.RedactChunk(ctx, written, orgs)
	}
	return written.Chunk, err
}

// redactLines empties the lines of orgs, so that every other line keeps its index.
func redactLines(chunk *pb.BackupChunk, orgs []string) (isChanged bool) {
	for index, line := range chunk.Lines {
		if slices.Contains(orgs, line.Org) {
			chunk.Lines[index], isChanged = &pb.Operation{}, true
		}
	}
	return isChanged
}

// listRevokedLines returns the lines that replace a placeholder, which has none, or a chunk that no manifest lists.
func listRevokedLines() []*pb.Operation { return []*pb.Operation{{}} }

// ReadChunk returns the verified lines of a chunk.
func (r *Repository) ReadChunk(ctx context.Context, location *pb.ChunkLocation) ([]*pb.Operation, error) {
	chunk, name := &pb.BackupChunk{}, formatChunkName(location.Kind, location.Sequence, location.Chunk.GetId())
	err := r.readMessage(ctx, name, chunk)
	if expectedCount := location.Chunk.GetLineCount(); err == nil && uint64(len(chunk.Lines)) < expectedCount {
		// A storage that returns to an earlier version of the object has the placeholder.
		err = r.convertError(name, fmt.Errorf("%w: it has %d lines, expected %d", errDamaged, len(chunk.Lines), expectedCount))
	}
	return chunk.Lines, err
}

// FindOrgInChunk verifies a chunk, and returns one of orgs that has a line in it, or "".
func (r *Repository) FindOrgInChunk(ctx context.Context, location *pb.ChunkLocation, orgs []string) (string, error) {
	lines, err := r.ReadChunk(ctx, location)
	if index := slices.IndexFunc(lines, func(line *pb.Operation) bool { return slices.Contains(orgs, line.Org) }); index >= 0 {
		return lines[index].Org, err
	}
	return "", err
}

// RedactChunk empties the lines of orgs, or revokes the chunk's reservation. It succeeds for a missing chunk.
func (r *Repository) RedactChunk(ctx context.Context, location *pb.ChunkLocation, orgs []string) error {
	chunk := &pb.BackupChunk{}
	err := r.updateMessage(ctx, formatChunkName(location.Kind, location.Sequence, location.Chunk.GetId()), chunk, func() (isChanged bool) {
		if len(chunk.Lines) == 0 && location.Chunk.GetLineCount() == 0 {
			chunk.Lines = listRevokedLines()
			return true
		}
		return redactLines(chunk, orgs)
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

// DeleteTemporaryChunks revokes the reservations in a directory. It must precede the listing of the chunks, which then has each file that was renamed first.
func (r *Repository) DeleteTemporaryChunks(ctx context.Context, kind pb.ManifestKind, sequence uint64) error {
	return r.deleteSelected(ctx, formatChunkDirectory(kind, sequence), func(name string) (isDeleted, isLast bool) { return strings.HasSuffix(name, temporarySuffix), false })
}

// ListUnlistedChunks returns what failed attempts have left beside the chunks of manifest.
func (r *Repository) ListUnlistedChunks(ctx context.Context, manifest *pb.BackupManifest) ([]*pb.ChunkInfo, error) {
	isListed := map[uint64]bool{}
	for _, chunk := range manifest.Chunks {
		isListed[chunk.Id] = true
	}
	stored, err := r.ListChunks(ctx, manifest.Kind, manifest.Sequence)
	return slices.DeleteFunc(stored, func(chunk *pb.ChunkInfo) bool { return isListed[chunk.Id] }), err
}

// EmptyUnlistedChunks requires a committed manifest. A deletion would revoke no reservation in a service that ignores If-Match for an absent object.
func (r *Repository) EmptyUnlistedChunks(ctx context.Context, manifest *pb.BackupManifest) error {
	unlisted, err := r.ListUnlistedChunks(ctx, manifest)
	for _, chunk := range unlisted {
		if err == nil {
			_, err = r.writeMessage(ctx, formatChunkName(manifest.Kind, manifest.Sequence, chunk.Id), &pb.BackupChunk{Lines: listRevokedLines()}, false)
		}
	}
	return err
}

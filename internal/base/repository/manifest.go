package repository

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// The kinds of manifests.
const (
	KindBackup = pb.ManifestKind_MANIFEST_KIND_BACKUP
	KindBase   = pb.ManifestKind_MANIFEST_KIND_BASE
)

const maxSequence = 999_999_999_999

var directoryByKind = map[pb.ManifestKind]string{KindBackup: "backups", KindBase: "bases"}

// formatDescendingName makes a listing start with the highest sequence, so that one request finds it.
func formatDescendingName(directory string, sequence uint64) string {
	return fmt.Sprintf("%s/%012d-%d", directory, maxSequence-sequence, sequence)
}

// parseDescendingName returns 0 for a temporary file or a foreign object.
func parseDescendingName(name string) uint64 {
	directory, base, _ := strings.Cut(name, "/")
	prefix, _, _ := strings.Cut(base, "-")
	complement, err := strconv.ParseUint(prefix, 10, 64)
	if sequence := maxSequence - complement; err == nil && strings.HasPrefix(name+"-", formatDescendingName(directory, sequence)+"-") && !strings.HasSuffix(name, temporarySuffix) {
		return sequence
	}
	return 0
}

// FindLatestSequence returns 0 if there is no manifest of kind, and no marker of one.
func (r *Repository) FindLatestSequence(ctx context.Context, kind pb.ManifestKind) (uint64, error) {
	for name, err := range r.listObjects(ctx, directoryByKind[kind]) {
		if sequence := parseDescendingName(name); err != nil || sequence >= r.Descriptor.MinSequence {
			return sequence, err
		}
	}
	return 0, nil
}

func (r *Repository) readManifest(ctx context.Context, name string) (*pb.BackupManifest, error) {
	manifest := &pb.BackupManifest{}
	if err := r.readMessage(ctx, name, manifest); err != nil {
		return nil, err
	}
	return manifest, nil
}

// ReadManifest returns nil with an error.
func (r *Repository) ReadManifest(ctx context.Context, kind pb.ManifestKind, sequence uint64) (*pb.BackupManifest, error) {
	return r.readManifest(ctx, formatDescendingName(directoryByKind[kind], sequence))
}

// CreateManifest commits a backup or a base. It fails if another has its sequence.
func (r *Repository) CreateManifest(ctx context.Context, manifest *pb.BackupManifest) error {
	_, err := r.writeMessage(ctx, formatDescendingName(directoryByKind[manifest.Kind], manifest.Sequence), manifest, true)
	return err
}

// MarkLatestBackup follows the commit of the backup with sequence. Its marker keeps that sequence in the listing, so the loss of
// the manifest is reported as damage, and no earlier backup counts as the latest.
func (r *Repository) MarkLatestBackup(ctx context.Context, sequence uint64) error {
	formatMarkerName := func(sequence uint64) string {
		return formatDescendingName(directoryByKind[KindBackup], sequence) + "-latest"
	}
	if _, err := r.writeMessage(ctx, formatMarkerName(sequence), &pb.BackupManifest{}, false); err != nil || sequence == 1 {
		return err
	}
	return r.deleteObjects(ctx, formatMarkerName(sequence-1))
}

func formatCheckpointName(kind pb.ManifestKind) string { return "checkpoints/" + directoryByKind[kind] }

// ReadCheckpoint returns the unfinished manifest of kind, or nil if there is no intact one.
func (r *Repository) ReadCheckpoint(ctx context.Context, kind pb.ManifestKind) (*pb.BackupManifest, error) {
	checkpoint, err := r.readManifest(ctx, formatCheckpointName(kind))
	if IsDamaged(err) {
		return nil, nil
	}
	return checkpoint, err
}

// WriteCheckpoint replaces the unfinished manifest of its kind.
func (r *Repository) WriteCheckpoint(ctx context.Context, checkpoint *pb.BackupManifest) error {
	_, err := r.writeMessage(ctx, formatCheckpointName(checkpoint.Kind), checkpoint, false)
	return err
}

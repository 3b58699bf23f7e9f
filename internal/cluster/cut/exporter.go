package cut

import (
	"context"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// Exporter serves the HTTP API's calls for cuts, whose cursors are text.
type Exporter struct {
	Coordinator Coordinator
	// ReadPartition returns WrongRange if the partition has split.
	ReadPartition func(context.Context, *clustermap.Partition, *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error)
}

// BeginCut is Coordinator.BeginCut. parentPosition is "" for a full backup.
func (e Exporter) BeginCut(ctx context.Context, org, parentPosition string) (*api.Cut, error) {
	var parentCutID uint64
	result := &api.Cut{}
	err := e.Coordinator.Cluster.FollowSplits(ctx, keyspace.GetScopeRange(org), func(current *clustermap.Map) (err error) {
		if result.ClusterID = formatID(current.Encoded.ClusterId); parentPosition != "" {
			parentCutID, err = parsePosition(parentPosition, result.ClusterID)
			result.ParentCutID = formatID(parentCutID)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	parts, err := e.Coordinator.BeginCut(ctx, org, parentCutID)
	for independent := range parts.IterateIndependentSections {
		result.CutID, result.Sections = formatID(parts[0].CutId), append(result.Sections, independent.encode())
	}
	return result, err
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// FormatPosition names a cut as the trailer of an export file does.
func FormatPosition(cutID, clusterID uint64) string {
	return backup.FormatPosition(formatID(cutID), formatID(clusterID))
}

func parsePosition(position, clusterID string) (cutID uint64, err error) {
	cutText, clusterText, hasCluster := strings.Cut(position, ".")
	if cutID, _ = strconv.ParseUint(cutText, 16, 64); cutID == 0 || cutText != formatID(cutID) || !hasCluster {
		return 0, apierror.New(apierror.InvalidRequest, "after is %.80q, expected the position that an export printed; "+
			"a position of the feed or of an earlier release starts no increment: take a full backup", position)
	}
	if clusterText != clusterID {
		return 0, apierror.New(apierror.InvalidRequest, "after is from another cluster: its cluster ID is %.40q, expected %s; take a full backup", clusterText, clusterID)
	}
	return cutID, nil
}

// AdvanceSection is Coordinator.AdvanceSection.
func (e Exporter) AdvanceSection(ctx context.Context, org string, request api.AdvanceCutRequest) (api.CutSection, error) {
	parts, err := decodeSection(request.Cursors, org)
	if err == nil {
		parts, err = e.Coordinator.AdvanceSection(ctx, parts, parts[0].CutId, request.Final)
	}
	return parts.encode(), err
}

// SealSection is Coordinator.SealSection.
func (e Exporter) SealSection(ctx context.Context, org string, request api.CutSection) error {
	parts, err := decodeSection(request.Cursors, org)
	if err != nil {
		return err
	}
	return e.Coordinator.SealSection(ctx, parts)
}

func (s Section) encode() (encoded api.CutSection) {
	for _, part := range s {
		encoded.Cursors = append(encoded.Cursors, encodeCursor(part))
	}
	return encoded
}

// encodeCursor prepends a checksum, since an altered cursor could silently skip registers.
func encodeCursor(cursor *pb.CutCursor) string {
	// The generated encoder never fails.
	data, _ := cursor.MarshalVT()
	return formatID(xxh3.Hash(data)) + "." + base64.RawURLEncoding.EncodeToString(data)
}

// decodeCursor refuses a cursor that reaches beyond org, for which the request is authorized. Any token can forge a checksum.
func decodeCursor(text, org string) (*pb.CutCursor, error) {
	checksum, encoded, _ := strings.Cut(text, ".")
	cursor := &pb.CutCursor{}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || checksum != formatID(xxh3.Hash(data)) || cursor.UnmarshalVT(data) != nil || cursor.AttemptId == 0 {
		return nil, apierror.New(apierror.InvalidRequest, "cursor is %.40q, expected one that a request to /v1/cuts returned", text)
	}
	if keys := keyspace.DecodeRange(cursor.Range); cursor.Org != org || !keys.Contains(keys.First) || keyspace.GetScopeRange(org).Intersect(keys) != keys {
		return nil, apierror.New(apierror.InvalidRequest, "org is %q, expected that of the request that began the cut", org)
	}
	return cursor, nil
}

func decodeSection(cursors []string, org string) (parts Section, err error) {
	if len(cursors) == 0 {
		return nil, apierror.New(apierror.InvalidRequest, "cursors is empty, expected those of one section")
	}
	parts = make(Section, len(cursors))
	for index, text := range cursors {
		if parts[index], err = decodeCursor(text, org); err != nil {
			return nil, err
		}
	}
	return parts, parts.checkCoverage(parts.getKeys())
}

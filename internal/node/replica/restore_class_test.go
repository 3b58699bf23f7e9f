package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

func TestOnlyAPromotionAndACommittedUploadAreAdmittedAsEdits(t *testing.T) {
	current := &state{configuration: &pb.Configuration{Restores: []*pb.Restore{
		{Id: "files"}, {Id: "standby", Source: &pb.RestoreSource{Follows: true}}, {Id: "promotion", Source: &pb.RestoreSource{Follows: true, Activates: true}},
		{Id: "first", Source: &pb.RestoreSource{Activates: true}}, {Id: "loaded", BackupCount: 1, Source: &pb.RestoreSource{Activates: true}},
	}}}
	for id, expected := range map[string]changelog.Class{
		"files": changelog.ClassBulk, "standby": changelog.ClassBulk, "promotion": changelog.ClassEdit, "first": changelog.ClassBulk, "loaded": changelog.ClassEdit,
	} {
		record := &pb.Record{Restore: &pb.RestoreRecord{RestoreId: id}}
		require.Equal(t, changelog.ClassEdit, classifyRestoreRecord(current, record), id)
		record.Operations = []*pb.Operation{{}}
		require.Equal(t, expected, classifyRestoreRecord(current, record), id)
	}
}

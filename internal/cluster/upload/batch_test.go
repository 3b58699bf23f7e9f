package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestSectionsAreNotInstalledAtClusterVersion2(t *testing.T) {
	for _, state := range []*pb.RegisterState{
		{Content: &pb.ContentState{Content: document.EncodeTypedContent(nil, nil, document.Undeclared, nil, document.Section{Name: "notes"})}},
		{Acl: &pb.ACLState{Acl: &pb.ACL{Sections: []*pb.SectionACL{{Name: "notes"}}}}},
	} {
		batch := Batch{Lines: []*pb.Operation{nil, {Kind: pb.OperationKind_OPERATION_KIND_INSTALL, State: state}}}
		err := batch.Install(t.Context(), nil, &clustermap.Map{Configuration: &pb.Configuration{ClusterVersion: 2}})
		require.True(t, apierror.HasCode(err, apierror.UpgradeBlocked), err)
	}
}

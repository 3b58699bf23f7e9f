package backup

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func chooseValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func TestParseLineInvertsFormatLine(t *testing.T) {
	attributes, err := attribute.Encode([]byte(`{"status":"open","tags":["a",1.5]}`))
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	newRepair := func() *pb.RepairState {
		return chooseValue(random, nil, &pb.RepairState{Epoch: 1, Token: math.MaxUint64},
			&pb.RepairState{Epoch: 2, Token: 5, IsRepairing: true, RefusedVersion: 9, Fences: []*pb.Fence{{Version: math.MaxInt64, ValueHash: math.MaxUint64}, {Version: 9, MinVersion: 7}}})
	}
	operations := []*pb.Operation{{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "acme", Version: 1}}
	for range 2000 {
		state := &pb.RegisterState{
			Content: chooseValue(random, nil, nil, &pb.ContentState{Repair: newRepair()}, &pb.ContentState{Version: 2, Repair: newRepair()},
				&pb.ContentState{Version: 3, Repair: newRepair(), Content: document.EncodeContent([]byte("ü\n"), []byte(chooseValue(random, "", "<\x01>")), chooseValue(random, nil, attributes))}),
			Attributes: chooseValue(random, nil, &pb.AttributesState{}, &pb.AttributesState{Version: 1}, &pb.AttributesState{Version: 4, Attributes: attributes}),
			Acl: chooseValue(random, nil, &pb.ACLState{Repair: newRepair()}, &pb.ACLState{Acl: &pb.ACL{Version: 1}},
				&pb.ACLState{Acl: &pb.ACL{Version: 5, Allow: []string{"everyone", "user:user:a"}, Deny: []string{"group:b"}}, Repair: newRepair()}),
			Bounds: chooseValue(random, nil, &pb.VersionBounds{}, &pb.VersionBounds{AwaitedVersion: 6, AwaitedAttributesVersion: 7, ExactTextVersion: 8}),
		}
		operation := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: "acme", Id: "t-1", State: state}
		if state.SizeVT() == 0 || state.Content != nil && state.Attributes == nil {
			membership := chooseValue(random, &pb.MembershipState{}, &pb.MembershipState{Version: 1}, &pb.MembershipState{Version: 2, IsMember: true})
			membership.Repair, operation.Principal, operation.State = newRepair(), "user:ann", &pb.RegisterState{Membership: membership}
		}
		operations = append(operations, operation)
	}
	sectionedACL := &pb.ACLState{Acl: &pb.ACL{Version: 1, Sections: []*pb.SectionACL{{Name: "audit"}, {Name: "notes", Allow: []string{"group:a"}, Deny: []string{"user:b"}}}}}
	sectioned := document.EncodeTypedContent(nil, []byte("a"), document.HTML, nil, document.Section{Name: "empty"}, document.Section{Name: "notes", Text: []byte("ü\n")})
	for _, state := range []*pb.RegisterState{{Acl: sectionedACL}, {Acl: sectionedACL, Content: &pb.ContentState{Version: 1, Content: sectioned}, Attributes: &pb.AttributesState{}}} {
		operations = append(operations, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: "acme", Id: "t-1", State: state})
	}
	for _, operation := range operations {
		line, err := FormatLine(operation)
		require.NoError(t, err)
		parsed, err := ParseLine(line)
		require.NoError(t, err, "%s", line)
		require.True(t, operation.EqualVT(parsed), "%s is parsed as %v, expected %v", line, parsed, operation)
	}
}

// A field that is added to one of these messages must be added to lineJSON too, or backups lose it.
func TestLinesCoverEveryFieldOfRegisterState(t *testing.T) {
	for name, fieldCount := range map[string]int{
		"RegisterState": 7, "ContentState": 3, "AttributesState": 2, "ACLState": 2, "MembershipState": 3, "VersionBounds": 3, "RepairState": 5, "Fence": 3,
		"ACL": 6, "SectionACL": 3,
	} {
		require.Equal(t, fieldCount, pb.File_record_proto.Messages().ByName(protoreflect.Name(name)).Fields().Len(), name)
	}
}

func TestParseLineRefusesInvalidStates(t *testing.T) {
	for line, expected := range map[string]string{
		`{"op":"put","org":"a","id":"1","version":1,"deny":["user:b"]}`:              "no field allow or deny",
		`{"op":"put","org":"a","id":"1","version":1,"position":"1"}`:                 "later release",
		`{"op":"set_route","org":"a","version":1}`:                                   "later release",
		`{"op":"put","org":"a","id":"1"}`:                                            "version is 0",
		`{"op":"delete","org":"a","version":1}`:                                      "id is missing",
		`{"op":"set_acl","org":"a","id":"1","version":0,"allow":["everyone"]}`:       "version is 0",
		`{"op":"set_acl","org":"a","id":"1","version":1,"deny":["ann"]}`:             `principal "ann"`,
		`{"op":"add_member","org":"a","group":"g","principal":"user:b","version":0}`: "version is 0",
	} {
		_, err := ParseLine([]byte(line))
		require.ErrorContains(t, err, expected, line)
	}
}

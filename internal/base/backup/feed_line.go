package backup

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// feedLineJSON is a line of FeedVersion. Its further fields told how to merge it with other writes, which a restore never does.
type feedLineJSON struct {
	lineJSON
	Position        jsontext.Value `json:"position"`
	FeedRepair      jsontext.Value `json:"repair"`
	ACLRepair       jsontext.Value `json:"acl_repair"`
	PastWrites      jsontext.Value `json:"past_writes"`
	ACLPastWrites   jsontext.Value `json:"acl_past_writes"`
	DeletedVersion  jsontext.Value `json:"deleted_version"`
	EmptyACLVersion jsontext.Value `json:"empty_acl_version"`
}

// ParseFeedLine is ParseLine for a backup of FeedVersion.
//
// A reset empties its register. Every release gave the value that remained after a reset a later position, so its line follows.
func ParseFeedLine(data []byte) (*pb.Operation, error) {
	var line feedLineJSON
	if err := json.Unmarshal(data, &line, json.RejectUnknownMembers(true)); err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "the line is not of format version %d: %.300v", FeedVersion, err)
	}
	// An attribute update has its own line, which can precede that of an older put.
	keepsAttributeUpdate := line.Op == opPut || line.Op == opDelete
	switch line.Op {
	case "reset_content":
		line.Op, line.Version = opDelete, 0
	case "reset_acl":
		line.Op, line.Version = opSetACL, 0
	case "reset_member":
		// Unlike an empty content or ACL, an empty membership could lift a deny. It is closed until its next write.
		line.Op, line.Version, line.Repair = opRemoveMember, 0, &repairJSON{RefusedVersion: 1}
	}
	operation, err := line.buildOperation()
	if err == nil && keepsAttributeUpdate {
		operation.State.Attributes = nil
	}
	return operation, err
}

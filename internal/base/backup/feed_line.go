package backup

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
)

// feedLineJSON is a line of FeedVersion, which an earlier release's export has copied from the feed of any release.
type feedLineJSON struct {
	lineJSON
	FeedACL *struct {
		aclJSON
		Epoch uint64 `json:"epoch"`
	} `json:"acl"`
	Epoch                    uint64            `json:"epoch"`
	AwaitedVersion           int64             `json:"awaited_version"`
	AwaitedAttributesVersion int64             `json:"awaited_attributes_version"`
	FeedRepair               *legacyRepairJSON `json:"repair"`
	ACLRepair                *legacyRepairJSON `json:"acl_repair"`

	// The remaining fields told how to merge the line with other writes, which a restore never does.
	Position        jsontext.Value `json:"position"`
	PastWrites      jsontext.Value `json:"past_writes"`
	ACLPastWrites   jsontext.Value `json:"acl_past_writes"`
	DeletedVersion  jsontext.Value `json:"deleted_version"`
	EmptyACLVersion jsontext.Value `json:"empty_acl_version"`
}

// legacyRepairJSON is a pb.Repair.
type legacyRepairJSON struct {
	Count      int64                `json:"count"`
	MaxVersion int64                `json:"max_version"`
	Intervals  []*pb.RepairInterval `json:"intervals"`
	// DiscardedHashes has 8 bytes for each hash.
	DiscardedHashes string         `json:"discarded_hashes"`
	Others          jsontext.Value `json:",embed"`
}

// buildFences returns nil if r is.
func (r *legacyRepairJSON) buildFences(version int64) *repairJSON {
	if r == nil {
		return nil
	}
	repair := &pb.Repair{Count: r.Count, Intervals: r.Intervals}
	// Without its hash, the repetition of a mistake only closes its register.
	for hashes, _ := hex.DecodeString(r.DiscardedHashes); len(hashes) >= 8; hashes = hashes[8:] {
		repair.DiscardedHashes = append(repair.DiscardedHashes, binary.BigEndian.Uint64(hashes))
	}
	return formatRepair(document.ConvertLegacyRepair(repair, version))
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
	case "reset_synonyms":
		line.Op, line.Version, line.Sets, line.Repair = opSetSynonyms, 0, synonym.Sets{}, &repairJSON{}
	case "reset_member":
		// Unlike an empty content or ACL, an empty membership could lift a deny. It is closed until its next write.
		line.Op, line.Version, line.Repair = opRemoveMember, 0, &repairJSON{RefusedVersion: 1}
	case "await_text":
		line.Op, line.Version, line.AwaitedVersion = opSetBounds, 0, line.Version
	}
	line.convertFeedFields()
	operation, err := line.buildOperation()
	if err != nil || operation.State == nil {
		return operation, err
	}
	if operation.State.InfersFences = true; keepsAttributeUpdate {
		operation.State.Attributes = nil
	}
	if line.FeedRepair != nil && line.ACL == nil {
		operation.State.MaxCorrectVersion = line.FeedRepair.MaxVersion
	}
	return operation, nil
}

// convertFeedFields moves the epochs, the repairs and the awaited versions to where a backup's line has them.
func (l *feedLineJSON) convertFeedFields() {
	if bounds := (boundsJSON{AwaitedVersion: l.AwaitedVersion, AwaitedAttributesVersion: l.AwaitedAttributesVersion}); bounds != (boundsJSON{}) {
		l.Bounds = &bounds
	}
	// The other lines repeat the epoch of the content.
	if l.Epoch != 0 && l.Op != opSetAttributes && l.Op != opSetBounds {
		l.Repair = cmp.Or(l.Repair, &repairJSON{})
		l.Repair.Epoch = l.Epoch
	}
	if l.Op != opSetAttributes {
		l.Repair = cmp.Or(l.Repair, l.FeedRepair.buildFences(l.Version))
	}
	if l.FeedACL != nil {
		if l.ACL = &l.FeedACL.aclJSON; l.FeedACL.Epoch != 0 {
			l.ACL.Repair = &repairJSON{Epoch: l.FeedACL.Epoch}
		} else {
			l.ACL.Repair = l.ACLRepair.buildFences(l.ACL.Version)
		}
	}
}

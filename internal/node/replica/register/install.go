package register

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// installRegisters overwrites the registers that installed has, whatever their versions and epochs.
func (s *State) installRegisters(installed *pb.RegisterState, timestamp uint64) {
	previous := *s
	if content := installed.GetContent(); content != nil {
		s.Content = Register{newContentValue(content.Version, content.Content), content.Repair, timestamp}
	}
	if update := installed.GetAttributes(); update != nil {
		s.Attributes = Register{NewAttributesValue(update.Version, update.Attributes), nil, timestamp + 1 - CountPositions(installed)}
	}
	if acl := installed.GetAcl(); acl != nil {
		s.ACL = Register{NewACLValue(acl.Acl), acl.Repair, timestamp}
	}
	if bounds := installed.GetBounds(); bounds != nil {
		s.Bounds = DecodeBounds(bounds)
	}
	if membership := installed.GetMembership(); membership != nil {
		s.Membership = Register{Value{Version: membership.Version, IsPresent: membership.IsMember}, membership.Repair, timestamp}
	}
	if !installed.GetInfersFences() {
		return
	}
	if installed.Content != nil && installed.Attributes != nil {
		s.Content.inferFences(installed.MaxCorrectVersion, previous.Content.Repair, previous.Content.Value, previous.Attributes.Value)
	} else if installed.Content != nil {
		s.Content.inferFences(installed.MaxCorrectVersion, previous.Content.Repair, previous.Content.Value)
	}
	if installed.Acl != nil {
		s.ACL.inferFences(installed.MaxCorrectVersion, previous.ACL.Repair, previous.ACL.Value)
	}
	if installed.Membership != nil {
		s.Membership.inferFences(installed.MaxCorrectVersion, previous.Membership.Repair, previous.Membership.Value)
	}
}

// inferFences fences the replaced values above the version of r, since only a repair lowers one. It drops the fences that r has
// reached: a reset has version 0, so the value before it may be a correct one.
func (r *Register) inferFences(maxCorrectVersion int64, previous *pb.RepairState, replaced ...Value) {
	repair, inferred := cmp.Or(r.Repair.CloneVT(), &pb.RepairState{}), previous.CloneVT().GetFences()
	for _, value := range replaced {
		inferred = append(inferred, &pb.Fence{Version: value.Version, ValueHash: hashValue(&value)})
	}
	for _, fence := range inferred {
		if named := findFence(repair.Fences, fence.Version); named != nil {
			named.ValueHash = fence.ValueHash
		} else if fence.Version > max(r.Version, maxCorrectVersion) {
			repair.Fences = appendFence(repair.Fences, fence)
		}
	}
	if len(repair.Fences) > 0 {
		repair.Epoch = max(repair.Epoch, previous.GetEpoch(), 1)
		r.Repair = repair
	}
}

package legacy

import "github.com/genswitch/genswitch/internal/base/pb"

// An attribute update has a version from the content's sequence, but is a register of its own: it overrides the
// attributes while its version is above the content's. So it commutes with puts and deletes, and never makes a document live.
// It shares the content's repair count.

func (d storedDocument) hasAttributeUpdate() bool { return d.AttributeUpdate.GetTimestamp() != 0 }

// getVisibleVersion returns the version that readers see: that of the attribute update, if there is one.
func (d storedDocument) getVisibleVersion() int64 {
	if d.hasAttributeUpdate() {
		return d.AttributeUpdate.Version
	}
	return d.Version
}

func (d storedDocument) getAttributeRegister() register {
	return newRegister(write{version: d.AttributeUpdate.GetVersion()}, d.AttributeUpdate.GetHistory(), false)
}

func (d storedDocument) describeAttributeUpdate() *pb.Operation {
	return &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, Org: d.org, Id: d.id,
		Version: d.AttributeUpdate.Version, Content: &pb.Content{Attributes: d.AttributeUpdate.Attributes},
	}
}

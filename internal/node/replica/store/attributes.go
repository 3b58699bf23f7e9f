package store

import "github.com/genswitch/genswitch/internal/base/pb"

// An attribute update has a version from the content's sequence, but is a register of its own: it overrides the
// attributes while its version is above the content's. So it commutes with puts and deletes, and never makes a document live.
// It shares the content's repair count.

func (d Document) hasAttributeUpdate() bool { return d.AttributeUpdate.GetTimestamp() != 0 }

// GetVisibleVersion returns the version that readers see: that of the attribute update, if there is one.
func (d Document) GetVisibleVersion() int64 {
	if d.hasAttributeUpdate() {
		return d.AttributeUpdate.Version
	}
	return d.Version
}

// GetVisibleAttributes returns the attributes of GetVisibleVersion.
func (d Document) GetVisibleAttributes() []byte {
	if d.hasAttributeUpdate() {
		return d.AttributeUpdate.Attributes
	}
	return d.Attributes
}

func (d Document) getAttributeRegister() register {
	return newRegister(write{version: d.AttributeUpdate.GetVersion()}, d.AttributeUpdate.GetHistory(), false)
}

func (d Document) describeAttributeUpdate() *pb.Operation {
	return &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES, Org: d.Org, Id: d.ID,
		Version: d.AttributeUpdate.Version, Content: &pb.Content{Attributes: d.AttributeUpdate.Attributes},
	}
}

package api

// The values of Register.Kind.
const (
	// RegisterContent is a document's text and attributes.
	RegisterContent    = "content"
	RegisterACL        = "acl"
	RegisterMembership = "membership"
	RegisterSynonyms   = "synonyms"
)

// Register names one versioned value of an organization.
type Register struct {
	Kind string `json:"register"`
	// ID is for RegisterContent and RegisterACL.
	ID string `json:"id,omitempty"`
	// Group and Principal are for RegisterMembership.
	Group     string `json:"group,omitempty"`
	Principal string `json:"principal,omitempty"`
}

// RegisterState is what orders the writes of a register.
type RegisterState struct {
	Register
	// Version is 0 if the register has had no write in its epoch.
	Version int64 `json:"version"`
	// Epoch is the number of repairs that have begun.
	Epoch int64 `json:"epoch"`
	// Closed means that the register gives nobody access, because a repair is unfinished or a revocation has been refused.
	Closed bool `json:"closed"`
	// RepairToken is set while a repair is unfinished.
	RepairToken string `json:"repair_token,omitempty"`
	// FencedVersions and MinFencedVersions have the StuckVersion and the MinStuckVersion of each past repair. A write in such a range must name Epoch.
	FencedVersions    []int64 `json:"fenced_versions,omitempty"`
	MinFencedVersions []int64 `json:"min_fenced_versions,omitempty"`
	// Awaiting means that no user can read the document, because the version of its text is below AwaitedVersion or above
	// a nonzero MaxTextVersion, or that of its attributes is below AwaitedAttributesVersion. Only RegisterContent has these four.
	Awaiting                 bool  `json:"awaiting,omitzero"`
	AwaitedVersion           int64 `json:"awaited_version,omitzero"`
	MaxTextVersion           int64 `json:"max_text_version,omitzero"`
	AwaitedAttributesVersion int64 `json:"awaited_attributes_version,omitzero"`
}

// BeginRepairRequest discards the value of a register that has StuckVersion and IfEpoch, and closes the register.
type BeginRepairRequest struct {
	Register
	StuckVersion int64 `json:"stuck_version"`
	// MinStuckVersion is the lowest version that the source may have sent by mistake. It is required unless StuckVersion is 0.
	MinStuckVersion int64 `json:"min_stuck_version"`
	IfEpoch         int64 `json:"if_epoch"`
	// AddFence also accepts a register that has no version from MinStuckVersion to StuckVersion. It needs cluster version 2.
	AddFence bool `json:"add_fence,omitzero"`
}

// CompleteRepairRequest opens a closed register. Write must be read from the source system after RepairToken was received.
type CompleteRepairRequest struct {
	RepairToken string `json:"repair_token"`
	// Write is any write of the register except OpSetAttributes. The ACL of a put is an ordinary write.
	Write Operation `json:"write"`
}

// RepairList is the closed and the awaiting registers of an organization.
type RepairList struct {
	Repairs []RegisterState `json:"repairs"`
	// Truncated means that there are more than the 1,000 in Repairs.
	Truncated bool `json:"truncated,omitzero"`
}

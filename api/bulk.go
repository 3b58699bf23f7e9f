package api

import "net/http"

// The values of Operation.Op.
const (
	OpPut           = "put"
	OpDelete        = "delete"
	OpSetAttributes = "set_attributes"
	OpSetACL        = "set_acl"
	OpAddMember     = "add_member"
	OpRemoveMember  = "remove_member"
	// OpAwaitText hides a document until its text has at least the operation's version.
	OpAwaitText = "await_text"

	// The feed uses these to reproduce EraseOrg and RepairRegister.
	OpEraseOrg     = "erase_org"
	OpResetContent = "reset_content"
	OpResetACL     = "reset_acl"
	OpResetMember  = "reset_member"
)

// OrderedHeader, if "true", makes a bulk request refuse a set_acl line that admits new readers with a refused earlier edit of its document.
const OrderedHeader = "Genswitch-Ordered"

// Operation is one line of a bulk request, or one change of the feed.
type Operation struct {
	Op      string `json:"op"`
	Org     string `json:"org"`
	Version int64  `json:"version,omitzero"`
	// Epoch is the register's current one. Only a write with a fenced version needs it.
	Epoch int64 `json:"epoch,omitzero"`
	// ID is for OpPut, OpDelete, OpSetAttributes, OpSetACL and OpAwaitText.
	ID string `json:"id,omitempty"`
	// Title, Body, Attributes and ACL are for OpPut. OpSetAttributes requires Attributes, which may be empty but not nil.
	Title      string     `json:"title,omitempty"`
	Body       string     `json:"body,omitempty"`
	Attributes Attributes `json:"attributes,omitzero"`
	ACL        *ACL       `json:"acl,omitempty"`
	// These five are for OpSetACL, and mean the same as in ACL. OpAwaitText also takes AwaitedAttributesVersion, and then needs no Version.
	Allow                    []string `json:"allow,omitempty"`
	Deny                     []string `json:"deny,omitempty"`
	AwaitedVersion           int64    `json:"awaited_version,omitzero"`
	AwaitedAttributesVersion int64    `json:"awaited_attributes_version,omitzero"`
	ExactText                bool     `json:"exact_text,omitzero"`
	// Group and Principal are for OpAddMember and OpRemoveMember.
	Group     string `json:"group,omitempty"`
	Principal string `json:"principal,omitempty"`
	// The feed sets the remaining fields. Replay them unchanged: they keep an older change from undoing a repair.
	Position string `json:"position,omitempty"`
	// Repair is set if the operation's register has been repaired, and ACLRepair if that of a put's ACL has.
	Repair    *Repair `json:"repair,omitempty"`
	ACLRepair *Repair `json:"acl_repair,omitempty"`
	// PastWrites is the writes that a possibly mistaken version supersedes, and ACLPastWrites those of a put's ACL.
	PastWrites    []PastWrite `json:"past_writes,omitempty"`
	ACLPastWrites []PastWrite `json:"acl_past_writes,omitempty"`
	// Older backups have DeletedVersion and EmptyACLVersion instead: the highest delete and empty ACL among those.
	DeletedVersion  int64 `json:"deleted_version,omitzero"`
	EmptyACLVersion int64 `json:"empty_acl_version,omitzero"`
}

// PastWrite is an acknowledged write that a register remembers without its payload.
type PastWrite struct {
	Version int64 `json:"version"`
	// MinVersion, if nonzero, means that the register has had other writes from it to Version.
	MinVersion int64 `json:"min_version,omitzero"`
	// IsRemoval is set for a delete, an empty ACL and the removal of a member.
	IsRemoval         bool `json:"is_removal,omitzero"`
	IsAttributeUpdate bool `json:"is_attribute_update,omitzero"`
}

// Repair describes the repairs that a register has had.
type Repair struct {
	Count int64 `json:"count"`
	// MaxVersion is the highest version that none of them took for a mistake.
	MaxVersion int64 `json:"max_version"`
	// Intervals is empty if they took every version above MaxVersion for a mistake.
	Intervals []RepairInterval `json:"intervals,omitempty"`
	// HasValue is set in the reset of a register that has a value. The line of that value applies the repairs.
	HasValue bool `json:"has_value,omitzero"`
	// DiscardedHashes is opaque. It identifies the last writes that they discarded.
	DiscardedHashes string `json:"discarded_hashes,omitempty"`
	// OriginalPosition is set if the write is from before them, and may be a mistake that they omit or have spared.
	OriginalPosition string `json:"original_position,omitempty"`
}

// RepairInterval is the inclusive range of versions that a register's repair number Count discarded.
type RepairInterval struct {
	Count           int64 `json:"count"`
	MinStuckVersion int64 `json:"min_stuck_version"`
	// StuckVersion is 0 if the range has no upper bound.
	StuckVersion int64 `json:"stuck_version,omitzero"`
	// MinUnknownVersion, if nonzero, means that older backups may have mistakes from it to MinStuckVersion, which the register did not know.
	MinUnknownVersion int64 `json:"min_unknown_version,omitzero"`
}

// BulkItem is the outcome of one line: a WriteResult if Status is 200, else Code and Detail. A put has
// ACLResult whenever its ACL is durable, even if its content has failed.
type BulkItem struct {
	// Line counts from 1.
	Line   int `json:"line"`
	Status int `json:"status"`
	WriteResult
	// SupersededByLaterLine means that the router repeated the line after a node's failure, and that its
	// ACL or membership then lost to a later line of the same request. It does not count as superseded.
	SupersededByLaterLine bool   `json:"superseded_by_later_line,omitzero"`
	Code                  string `json:"code,omitempty"`
	Detail                string `json:"detail,omitempty"`
}

// GetError returns the item's failure as an *Error, or nil.
func (i BulkItem) GetError() error {
	if i.Status == http.StatusOK {
		return nil
	}
	return &Error{Status: i.Status, Code: i.Code, Detail: i.Detail, ACLResult: i.ACLResult}
}

// BulkResponse has one item for each non-blank line, in order.
type BulkResponse struct {
	Errors bool `json:"errors"`
	// SupersededACLCount counts the puts and set_acl lines whose ACL lost to a higher version, and so is not in effect.
	SupersededACLCount int `json:"superseded_acl_count"`
	// SupersededMembershipCount is the same for add_member and remove_member lines.
	SupersededMembershipCount int        `json:"superseded_membership_count"`
	Items                     []BulkItem `json:"items"`
}

// CountItem adds item, the outcome of a line with op, to Errors and the counts.
func (r *BulkResponse) CountItem(op string, item BulkItem) {
	r.Errors = r.Errors || item.Status != http.StatusOK
	switch isSuperseded := item.Result == ResultSuperseded; {
	case item.SupersededByLaterLine:
	case item.ACLResult == ResultSuperseded || isSuperseded && op == OpSetACL:
		r.SupersededACLCount++
	case isSuperseded && (op == OpAddMember || op == OpRemoveMember):
		r.SupersededMembershipCount++
	}
}

// ChangesResponse is a page of the change feed, in position order. It can be empty although
// CaughtUp is false. A later page can repeat a change that was written during the request, at a later position.
type ChangesResponse struct {
	Changes []Operation `json:"changes"`
	Next    string      `json:"next"`
	// CaughtUp means that no write acknowledged before the request is after Next.
	CaughtUp bool `json:"caught_up"`
	// Latest is the end of the feed during the request. Every later write is after it.
	Latest string `json:"latest"`
	// HistoryID differs between clusters, and changes with each recovery or detected restore. A position that is followed
	// by "." and another history's ID is refused.
	HistoryID string `json:"history_id"`
	// Snapshot names the snapshot in which the next page can continue, if one was requested and still exists.
	// In a snapshot, CaughtUp and Latest refer to the request that opened it.
	Snapshot string `json:"snapshot,omitzero"`
}

// RepairRequest applies Write, whose version must be lower, if its register has StuckVersion.
type RepairRequest struct {
	StuckVersion int64 `json:"stuck_version"`
	// MinStuckVersion is the lowest version that the repair may discard. 0 stands for the single write at StuckVersion.
	MinStuckVersion int64     `json:"min_stuck_version,omitzero"`
	Write           Operation `json:"write"`
}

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
	OpEraseOrg  = "erase_org"
	// OpSetSynonyms replaces all synonyms of an organization.
	OpSetSynonyms = "set_synonyms"

	// Only the feed has these. They mean that a repair has discarded the value of a register.
	OpResetContent  = "reset_content"
	OpResetACL      = "reset_acl"
	OpResetMember   = "reset_member"
	OpResetSynonyms = "reset_synonyms"
)

// PlaceholdersParameter, with the value "true", marks a bulk request in which invalid lines stand for failed ones that are not sent.
// A router that would not withhold the lines which follow them refuses the request.
const PlaceholdersParameter = "placeholders"

// WithholdingHeader, with the value "true", says that the sender of refused_edits knows that their line can be withheld.
const WithholdingHeader = "Genswitch-Withholding"

// Operation is one line of a bulk request, or one change of the feed.
type Operation struct {
	Op      string `json:"op"`
	Org     string `json:"org"`
	Version int64  `json:"version,omitzero"`
	// Epoch is the register's current one. Only a write with a fenced version needs it.
	Epoch int64 `json:"epoch,omitzero"`
	// ID is for OpPut, OpDelete, OpSetAttributes, OpSetACL and OpAwaitText.
	ID string `json:"id,omitempty"`
	// Title, Body, ContentType, Attributes and ACL are for OpPut. OpSetAttributes requires Attributes, which may be empty but not nil.
	Title       string     `json:"title,omitempty"`
	Body        string     `json:"body,omitempty"`
	ContentType string     `json:"content_type,omitempty"`
	Attributes  Attributes `json:"attributes,omitzero"`
	ACL         *ACL       `json:"acl,omitempty"`
	// Sections has the texts of an OpPut, or the lists of an OpSetACL.
	Sections OperationSections `json:"sections,omitzero"`
	// These five are for OpSetACL, and mean the same as in ACL. OpAwaitText also takes AwaitedAttributesVersion, and then needs no Version.
	// In the feed, any change of a document can have the awaited versions.
	Allow                    []string `json:"allow,omitempty"`
	Deny                     []string `json:"deny,omitempty"`
	AwaitedVersion           int64    `json:"awaited_version,omitzero"`
	AwaitedAttributesVersion int64    `json:"awaited_attributes_version,omitzero"`
	ExactText                bool     `json:"exact_text,omitzero"`
	// RefusedEdits is for OpSetACL and OpAwaitText, which await them like edits of their own request.
	RefusedEdits []RefusedEdit `json:"refused_edits,omitempty"`
	// Refused fails the whole request with 400. It closed a register in releases that withheld no lines.
	Refused bool `json:"refused,omitzero"`
	// Group and Principal are for OpAddMember and OpRemoveMember.
	Group     string `json:"group,omitempty"`
	Principal string `json:"principal,omitempty"`
	// Sets is for OpSetSynonyms, and is as in Synonyms.
	Sets [][]string `json:"sets,omitzero"`
	// Position is set only by the feed. A bulk request refuses a line that has it.
	Position string `json:"position,omitempty"`
}

// BulkItem is the outcome of one line: a WriteResult if Status is 200, else Code and Detail. A put has
// ACLResult whenever its ACL is durable, even if its content has failed. A failed line has Closed if it has closed its register.
type BulkItem struct {
	// Line counts from 1.
	Line   int `json:"line"`
	Status int `json:"status"`
	WriteResult
	// GrantAwaits is set for an edit that got 424, and for one that got 409 unless it is outdated or repeats a repaired mistake.
	GrantAwaits *AwaitedEdit `json:"grant_awaits,omitempty"`
	// SupersededByLaterLine means that the router repeated the line after a node's failure, and that its
	// ACL or membership then lost to a later line of the same request. It does not count as superseded.
	SupersededByLaterLine bool   `json:"superseded_by_later_line,omitzero"`
	Code                  string `json:"code,omitempty"`
	Detail                string `json:"detail,omitempty"`
}

// RefusedEdit stands for a put or an attribute update that may be unwritten. `genswitch import` computes the hashes.
type RefusedEdit struct {
	Version           int64  `json:"version"`
	ContentHash       string `json:"content_hash"`
	IsAttributeUpdate bool   `json:"attribute_update,omitzero"`
}

// AwaitedEdit has the fields of an OpAwaitText that hides a document until its refused edit has been corrected.
type AwaitedEdit struct {
	Version                  int64 `json:"version,omitzero"`
	AwaitedAttributesVersion int64 `json:"awaited_attributes_version,omitzero"`
	Epoch                    int64 `json:"epoch,omitzero"`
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

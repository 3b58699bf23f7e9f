package backup

import (
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/synonym"
)

// The values of "op". All but opSetBounds are those of a bulk request.
const (
	opPut           = "put"
	opDelete        = "delete"
	opSetAttributes = "set_attributes"
	opSetACL        = "set_acl"
	opSetBounds     = "set_bounds"
	opAddMember     = "add_member"
	opRemoveMember  = "remove_member"
	opSetSynonyms   = "set_synonyms"
	opEraseOrg      = "erase_org"
)

// lineJSON is a pb.RegisterState with its names. Op names the first register that the state has, and the further ones are
// nested. A register without a value has version 0, and is a delete, an empty ACL or a removal.
type lineJSON struct {
	Op          string                 `json:"op"`
	Org         string                 `json:"org"`
	ID          string                 `json:"id,omitzero"`
	Group       string                 `json:"group,omitzero"`
	Principal   string                 `json:"principal,omitzero"`
	Version     int64                  `json:"version"`
	Title       *string                `json:"title,omitzero"`
	Body        *string                `json:"body,omitzero"`
	Sections    *document.SectionsJSON `json:"sections,omitzero"`
	ContentType document.ContentType   `json:"content_type,omitzero"`
	Attributes  attribute.Encoded      `json:"attributes,omitzero"`
	Allow       []string               `json:"allow,omitzero"`
	Deny        []string               `json:"deny,omitzero"`
	Sets        synonym.Sets           `json:"sets,omitzero"`
	Repair      *repairJSON            `json:"repair_state,omitzero"`

	AttributeUpdate *attributeUpdateJSON `json:"attribute_update,omitzero"`
	ACL             *aclJSON             `json:"acl,omitzero"`
	Bounds          *boundsJSON          `json:"bounds,omitzero"`
}

type attributeUpdateJSON struct {
	Version    int64             `json:"version"`
	Attributes attribute.Encoded `json:"attributes"`
}

type aclJSON struct {
	Version  int64                  `json:"version"`
	Allow    []string               `json:"allow"`
	Deny     []string               `json:"deny"`
	Sections *document.SectionsJSON `json:"sections,omitzero"`
	Repair   *repairJSON            `json:"repair_state,omitzero"`
}

type boundsJSON struct {
	AwaitedVersion           int64 `json:"awaited_version,omitzero"`
	AwaitedAttributesVersion int64 `json:"awaited_attributes_version,omitzero"`
	ExactTextVersion         int64 `json:"exact_text_version,omitzero"`
}

type repairJSON struct {
	Epoch          uint64      `json:"epoch"`
	Token          uint64      `json:"token,string"`
	IsRepairing    bool        `json:"repairing,omitzero"`
	Fences         []fenceJSON `json:"fences,omitempty"`
	RefusedVersion int64       `json:"refused_version,omitzero"`
}

type fenceJSON struct {
	Version    int64  `json:"version"`
	MinVersion int64  `json:"min_version,omitzero"`
	ValueHash  uint64 `json:"value_hash,string"`
}

package router

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// refusedEdits records the puts and attribute updates of a bulk request that got 429 or 503. A later replayed or ordered ACL of
// their document must admit no new reader, who would see the content that the edit was to replace.
type refusedEdits struct {
	firstLines map[keyspace.Key]int
	// firstUnknownLine, if not 0, is that of an edit that may be of any document.
	firstUnknownLine int
}

// addLine takes the zero key for an unknown document.
func (e *refusedEdits) addLine(key keyspace.Key, lineNumber int) {
	if key == (keyspace.Key{}) || len(e.firstLines) >= maxWindowLines {
		e.firstUnknownLine = cmp.Or(e.firstUnknownLine, lineNumber)
		return
	}
	if e.firstLines == nil {
		e.firstLines = map[keyspace.Key]int{}
	}
	e.firstLines[key] = cmp.Or(e.firstLines[key], lineNumber)
}

func (e *refusedEdits) addItem(item *bulkItem) {
	if isTransientStatus(item.Status) && isEdit(item.kind) {
		e.addLine(item.key, item.Line)
	}
}

func (e *refusedEdits) addItems(items []bulkItem) {
	for i := range items {
		e.addItem(&items[i])
	}
}

func (e *refusedEdits) precedesItem(item *bulkItem) bool {
	return cmp.Or(e.firstLines[item.key], item.Line) < item.Line || cmp.Or(e.firstUnknownLine, item.Line) < item.Line
}

// findDocumentKey returns the zero key unless prefix, the start of a line, has its org and id.
func findDocumentKey(prefix []byte) keyspace.Key {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(bytes.TrimPrefix(prefix, byteOrderMark)), jsontext.AllowInvalidUTF8(true))
	var org, id string
	for _, err := decoder.ReadToken(); err == nil && (org == "" || id == ""); {
		token, _ := decoder.ReadToken() // The next read fails too.
		name := token.String()
		if name != "org" && name != "id" {
			err = decoder.SkipValue()
		} else if token, err = decoder.ReadToken(); err == nil && name == "org" {
			org = token.String()
		} else if err == nil {
			id = token.String()
		}
	}
	if org == "" || id == "" {
		return keyspace.Key{}
	}
	return keyspace.GetDocumentKey(org, id)
}

// refuseGrants fails each replayed or ordered ACL of items that follows one of edits and may admit a new reader. It returns the other items.
// Any other ACL is concurrent with the edits of its request and may also revoke access, so it passes.
func (s *server) refuseGrants(ctx context.Context, edits *refusedEdits, items []*bulkItem) []*bulkItem {
	var indexes []int
	var operations []*pb.Operation
	for index, item := range items {
		if item.kind == kindSetACL && (item.isOrdered || item.operation.FeedTimestamp != 0) && len(item.operation.Acl.GetAllow()) > 0 && edits.precedesItem(item) {
			indexes, operations = append(indexes, index), append(operations, item.operation)
		}
	}
	if len(indexes) == 0 {
		return items
	}
	for i, grantsNothing := range s.compareACLs(ctx, operations, true) {
		if !grantsNothing {
			items[indexes[i]].setOutcome(api.WriteResult{}, apierror.New(apierror.Overloaded, "the ACL may admit new readers, and an earlier line that may replace its document's content was refused"))
			items[indexes[i]].isRefusedGrant = true
		}
	}
	return slices.DeleteFunc(items, func(item *bulkItem) bool { return item.isRefusedGrant })
}

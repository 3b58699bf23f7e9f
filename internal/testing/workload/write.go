package workload

import (
	"context"
	"errors"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// prepareWrite produces the text of e, and returns the request with its incomplete record.
func (w *Workload) prepareWrite(e *event) (client.Operation, *history.Write) {
	write := &history.Write{Org: e.org.Index, Change: e.change}
	operation := client.Operation{Op: write.Op, Org: e.org.Name, Version: write.Version, Group: write.Group, Principal: write.Principal}
	if write.Group == "" {
		operation.ID = w.source.GetID(int(write.Document))
	}
	switch write.Op {
	case client.OpSetACL:
		operation.Version, operation.Allow, operation.Deny = write.ACL.Version, write.ACL.Allow, write.ACL.Deny
	case client.OpPut:
		text := history.GetDocumentText(w.source, write.Document, e.revision)
		attributes := write.Content.Attributes
		operation.Title, operation.Body = text.Title, text.Body
		if operation.Attributes = encodeAttributes(attributes); write.ACL != nil {
			operation.ACL = &client.ACL{Version: write.ACL.Version, Allow: write.ACL.Allow, Deny: write.ACL.Deny}
		}
		write.Revision, write.Content = e.revision, summarizeContent(text.Title, text.Body, attributes)
	}
	return operation, write
}

func summarizeContent(title, body string, attributes history.Attributes) *history.Content {
	return &history.Content{TitleHash: history.HashText(title), BodyHash: history.HashText(body), Attributes: attributes}
}

func summarizeACL(acl *client.ACL) *history.ACL {
	if acl == nil {
		return nil
	}
	return &history.ACL{Version: acl.Version, Allow: acl.Allow, Deny: acl.Deny}
}

func setResult(write *history.Write, result *client.WriteResult) {
	write.Result, write.ACLResult, write.ResultVersion = result.Result, result.ACLResult, result.Version
}

// sendOperation sends o to the endpoint for single writes of its kind.
func sendOperation(ctx context.Context, router *client.Client, o *client.Operation) (*client.WriteResult, error) {
	switch o.Op {
	case client.OpPut:
		return router.PutDocument(ctx, o.Org, o.ID,
			client.Document{Version: o.Version, Title: o.Title, Body: o.Body, Attributes: o.Attributes, ACL: o.ACL})
	case client.OpDelete:
		return router.DeleteDocument(ctx, o.Org, o.ID, o.Version)
	case client.OpSetACL:
		return router.SetACL(ctx, o.Org, o.ID, client.ACL{Version: o.Version, Allow: o.Allow, Deny: o.Deny})
	case client.OpAddMember:
		return router.AddMember(ctx, o.Org, o.Group, o.Principal, o.Version)
	default:
		return router.RemoveMember(ctx, o.Org, o.Group, o.Principal, o.Version)
	}
}

// sendEvent sends and records e.
func (w *Workload) sendEvent(ctx context.Context, e *event, scheduled history.Time, routerIndex int) *history.Write {
	operation, write := w.prepareWrite(e)
	write.Scheduled, write.Router = scheduled, routerIndex
	w.runDataCall(ctx, &write.Call, true, func(ctx context.Context, router *client.Client) error {
		result, err := sendOperation(ctx, router, &operation)
		if err == nil {
			setResult(write, result)
		} else if failure, isResponse := errors.AsType[*client.Error](err); isResponse {
			write.ACLResult = failure.ACLResult
		}
		return err
	})
	w.recordWrite(e, write)
	return write
}

func (w *Workload) recordWrite(e *event, write *history.Write) {
	total := &w.counters.PermissionChanges
	if e.isEdit() {
		total = &w.counters.Edits
	}
	w.countCall(total, &write.Call, false)
	w.recorder.AddRecord(history.Record{Write: write})
}

package workload

import (
	"context"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// ScriptedDocument sends chosen, recorded requests about one loaded document, as its organization's
// first administrator. It must not overlap traffic.
type ScriptedDocument struct {
	workload *Workload
	org      *orgLayout
	index    history.DocumentIndex
}

// ScriptedWrite has its version, and can be sent at any later time.
type ScriptedWrite struct {
	workload *Workload
	event    event
}

// SelectDocument returns the document at offset within org.
func (w *Workload) SelectDocument(org history.OrgIndex, offset int) ScriptedDocument {
	layout := &w.events.orgs[org]
	return ScriptedDocument{w, layout, history.DocumentIndex(layout.FirstDocument + offset)}
}

// NewPut returns a put of new text, without an ACL.
func (d ScriptedDocument) NewPut() ScriptedWrite {
	state := d.workload.events.ensureState(d.index)
	state.editCount, state.revision, state.isDeleted = state.editCount+1, state.revision+1, false
	return ScriptedWrite{d.workload, d.workload.events.buildPut(d.org, d.index, *state, false)}
}

// NewDelete returns a delete at the next version.
func (d ScriptedDocument) NewDelete() ScriptedWrite {
	return ScriptedWrite{d.workload, d.workload.events.advanceContent(d.org, d.index, true)}
}

// NewACL returns an ACL at the next version.
func (d ScriptedDocument) NewACL(allow ...string) ScriptedWrite {
	state := d.workload.events.ensureState(d.index)
	state.aclChangeCount++
	change := history.Change{Op: client.OpSetACL, Document: d.index, ACL: &history.ACL{Version: state.getACLVersion(), Allow: allow}}
	return ScriptedWrite{d.workload, event{org: d.org, change: change}}
}

// GetReaderGroup returns the principal that NewReaderRemoval takes from the administrator.
func (d ScriptedDocument) GetReaderGroup() string {
	return "group:" + d.org.BuildMemberships()[0].Group
}

// NewReaderRemoval returns the removal of the loaded membership through which the administrator reads.
func (d ScriptedDocument) NewReaderRemoval() ScriptedWrite {
	slot := d.org.BuildMemberships()[0]
	slot.Version, slot.IsPresent = slot.Version+1, false
	return ScriptedWrite{d.workload, buildMembershipEvent(d.org, slot)}
}

// SendOnce returns the outcome of one call, which includes the retries after an unknown outcome.
func (s ScriptedWrite) SendOnce(ctx context.Context) history.Call {
	return s.SendThrough(ctx, anyRouter)
}

// SendThrough is SendOnce that starts with one router.
func (s ScriptedWrite) SendThrough(ctx context.Context, routerIndex int) history.Call {
	return s.workload.sendEvent(ctx, &s.event, 0, routerIndex).Call
}

// SendUntilAcknowledged repeats the write until it succeeds or ctx ends.
func (s ScriptedWrite) SendUntilAcknowledged(ctx context.Context) error {
	return s.workload.retryCall(ctx, "send "+s.event.change.Op, func() history.Call { return s.SendOnce(ctx) })
}

// SearchUntilAnswered searches for the marker that all of the document's texts have. adjust may be nil.
func (d ScriptedDocument) SearchUntilAnswered(ctx context.Context, adjust func(*history.Search)) (search *history.Search, err error) {
	w := d.workload
	err = w.retryCall(ctx, "search for a marker", func() history.Call {
		search = newProbe(d.org, d.index, history.AnyRevision, history.GetAdminName(0), "", w.chooseRouter())
		if adjust != nil {
			adjust(search)
		}
		w.runProbe(ctx, search)
		return search.Call
	})
	return search, err
}

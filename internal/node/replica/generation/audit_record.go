package generation

import (
	"errors"
	"io/fs"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	passedAuditName                  = "passed-audit"
	passedAuditMagic statefile.Magic = "GSPA"
)

// auditRecord is the result of the last audit of an index. It is immutable.
type auditRecord struct {
	// timestamp is the partition clock at the audit.
	timestamp keyspace.Timestamp
	// failedOrgs were behind or had a difference.
	failedOrgs map[string]bool
}

// RecordAudit notes that all organizations but failedOrgs have passed an audit at timestamp. It retains failedOrgs.
// Only a result without any is stored, and the loss of that file costs another audit.
func (ix *Index) RecordAudit(timestamp keyspace.Timestamp, failedOrgs map[string]bool) {
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	if previous := ix.lastAudit.Load(); timestamp < previous.timestamp || ix.isClosed {
		return
	}
	ix.lastAudit.Store(&auditRecord{timestamp, failedOrgs})
	if len(failedOrgs) == 0 && timestamp != 0 {
		ix.running.Go(func() { ix.saveAudit(timestamp) })
	}
}

// NeedsAudit reports whether a gate has required a later audit than some organization has passed on this replica.
func (ix *Index) NeedsAudit() bool {
	last, required := ix.lastAudit.Load(), ix.getRequiredAuditTimestamp()
	return required != 0 && (last.timestamp < required || len(last.failedOrgs) > 0)
}

// NeedsAuditOfOrg is NeedsAudit for one organization, which does not answer until then.
func (ix *Index) NeedsAuditOfOrg(org string) bool {
	last, required := ix.lastAudit.Load(), ix.getRequiredAuditTimestamp()
	return required != 0 && (last.timestamp < required || last.failedOrgs[org])
}

func (ix *Index) getRequiredAuditTimestamp() keyspace.Timestamp {
	if fault.IsInjected(fault.SkipSelfAudit) {
		return 0
	}
	return keyspace.Timestamp(ix.settings.Load().AuditTimestamp)
}

// HasReached reports whether the changes of org up to timestamp are indexed. Otherwise it schedules them.
func (ix *Index) HasReached(org *catalog.Org, timestamp keyspace.Timestamp) bool {
	o := ix.getOrgIndex(org)
	o.scheduleRound()
	return o.subscription.GetBacklog().IsAfter(timestamp)
}

func (ix *Index) getAuditPath() string {
	return ix.indexer.FS.PathJoin(ix.files.directory, passedAuditName)
}

func (ix *Index) loadAudit() {
	stored := &pb.PassedAudit{}
	if err := statefile.Read(ix.indexer.FS, ix.getAuditPath(), passedAuditMagic, stored); err == nil {
		ix.lastAudit.Store(&auditRecord{timestamp: keyspace.Timestamp(stored.Timestamp)})
	} else if !errors.Is(err, fs.ErrNotExist) {
		ix.indexer.Logger.Warn("cannot read the record of an audit, which is therefore repeated", "error", err)
	}
}

func (ix *Index) saveAudit(timestamp keyspace.Timestamp) {
	ix.auditFileMutex.Lock()
	defer ix.auditFileMutex.Unlock()
	if ix.lastAudit.Load().timestamp != timestamp {
		return
	}
	err := statefile.CreateDirectory(ix.indexer.FS, ix.files.directory)
	if err == nil {
		err = statefile.Write(ix.indexer.FS, ix.getAuditPath(), passedAuditMagic, &pb.PassedAudit{Timestamp: uint64(timestamp)})
	}
	if err != nil {
		ix.indexer.Logger.Warn("cannot store the record of an audit", "path", ix.getAuditPath(), "error", err)
	}
}

// inheritAudit gives the child of a split the record of its parent, whose segments it has.
func (ix *Index) inheritAudit(parent *Index) {
	last := parent.lastAudit.Load()
	ix.RecordAudit(last.timestamp, last.failedOrgs)
}

package generation

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// maxLinkAttempts bounds how often a split starts over because a file was rewritten meanwhile.
const maxLinkAttempts = 3

// OpenChild opens the generation for a new partition whose catalog, documents, is a copy of a part of
// g's. No text is analyzed again: it shares g's heap segments and hard links to g's files, in which
// the other documents are dead. Neither catalog may change during the call.
//
// The child is usable once attach has returned. Only documents must not change until then.
func (g *Generation) OpenChild(partition keyspace.PartitionID, peers Peers, documents *catalog.Catalog, clock keyspace.Timestamp,
) (child *Generation, attach func(), err error) {
	child, err = g.indexer.newGeneration(partition, peers, documents, clock, g.GetSettings())
	if err != nil {
		return nil, nil, err
	}
	child.bulk.isBuild.Store(g.bulk.hasBuildMarker())
	heapSegments, err := g.linkFiles(child)
	for attempt := 1; errors.Is(err, fs.ErrNotExist) && attempt < maxLinkAttempts; attempt++ {
		heapSegments, err = g.linkFiles(child)
	}
	if err != nil {
		g.indexer.Logger.Warn("cannot link segment files; their documents are indexed again",
			"directory", child.files.directory, "error", err)
	}
	child.bulk.setBuildMarker(true)
	child.recordPausedChange(keyspace.Timestamp(g.pausedBacklog.timestamp.Load()))
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	isServing := g.scan.isStarted && g.scan.pendingCount == 0 && g.GetSettings().Ready
	return child, func() { child.attachInherited(heapSegments, isServing) }, nil
}

// attachInherited attaches a child's segments and starts indexing.
func (g *Generation) attachInherited(heapSegments []ownedSegment, isServing bool) {
	for _, owned := range heapSegments {
		g.scan.done.Add(owned.orgIndex.attachSegment(owned.segment, nil))
	}
	files, err := g.files.openFiles(g.Scheme)
	if err != nil {
		g.indexer.OnFatalError(err)
		return
	}
	g.attachFiles(files)
	if isServing {
		// Only the parent's backlog is missing, and queries are waiting: the first rounds have the priority of edits.
		g.mutex.Lock()
		g.scan.isStarted = true
		g.mutex.Unlock()
		for _, o := range g.getOrgIndexes() {
			g.submitJob(job{class: roundClass, flow: g.files.directory, run: o.startBatchedRound})
		}
	}
	g.startIndexing()
	g.startPersistIfDue()
}

// linkFiles links the files that hold segments of the child's organizations into its directory, and
// returns their heap segments with the child's orgIndexes. It fails with fs.ErrNotExist if g deletes a
// file first, by when g has published the segments that replace it.
func (g *Generation) linkFiles(child *Generation) (heapSegments []ownedSegment, err error) {
	files := map[*segment.File]bool{}
	for _, o := range child.getOrgIndexes() {
		for live := range g.getOrgIndex(g.catalog.GetOrg(o.org.Name)).published.Load().index.GetSegments() {
			if file := live.GetFile(); file != nil {
				files[file] = true
			} else {
				heapSegments = append(heapSegments, ownedSegment{o, live})
			}
		}
	}
	if len(files) == 0 {
		return heapSegments, nil
	}
	filesystem := g.indexer.FS
	err = errors.Join(filesystem.RemoveAll(child.files.directory), filesystem.MkdirAll(child.files.directory, 0o700))
	for file := range files {
		path := strings.TrimSuffix(file.GetPath(), temporarySuffix)
		err = errors.Join(err, filesystem.Link(path, filesystem.PathJoin(child.files.directory, filesystem.PathBase(path))))
	}
	return heapSegments, err
}

// NotifySplit is NotifyChanges for the organizations that catalog.RemoveSuffix changed.
func (g *Generation) NotifySplit(orgs []*catalog.Org, clock keyspace.Timestamp) {
	g.scheduleChanges(orgs, clock)
	g.mutex.Lock()
	for _, org := range orgs {
		// The last round of an organization that has left needs no entry here, once the scan has seen it.
		if g.scan.isStarted && g.catalog.GetOrg(org.Name) == nil {
			delete(g.orgIndexes, org)
		}
	}
	// Which documents of an unfinished scan were done is not recorded, so the done share is kept.
	remaining := g.catalog.GetSize()
	share := min(1, float64(g.scan.done.TextBytes)/float64(max(1, g.scan.total.TextBytes)))
	g.scan.total = remaining
	g.scan.done.DocumentCount = int64(share * float64(remaining.DocumentCount))
	g.scan.done.TextBytes = int64(share * float64(remaining.TextBytes))
	g.mutex.Unlock()
}

package generation

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// maxLinkAttempts bounds how often a split starts over because a file was rewritten meanwhile.
const maxLinkAttempts = 3

// An index takes memory for each dead document. If splits outrun merges, as in a paused generation or on a node that replays them,
// a child's segments may hold maxInheritedFactor times its documents, plus inheritedSlackCount. Above that it indexes them again.
const (
	maxInheritedFactor  = 20
	inheritedSlackCount = 4096
)

// OpenChild opens the generation for a new partition whose catalog, documents, is a copy of a part of
// ix's. No text is analyzed again: it shares ix's heap segments and hard links to ix's files, in which
// the other documents are dead. Neither catalog may change during the call.
//
// The child is usable once attach has returned. Only documents must not change until then.
func (ix *Index) OpenChild(partition keyspace.PartitionID, peers Peers, documents *catalog.Catalog, clock keyspace.Timestamp,
) (child *Index, attach func(), err error) {
	child, err = ix.indexer.newIndex(partition, peers, documents, clock, ix.GetSettings())
	if err != nil {
		return nil, nil, err
	}
	child.bulk.isBuild.Store(ix.bulk.hasBuildMarker())
	// They are read before the segments, which then have at least the earlier changes.
	backlogTimestamps := map[*orgIndex]keyspace.Timestamp{}
	for _, o := range child.getOrgIndexes() {
		backlogTimestamps[o] = cmp.Or(ix.getOrgIndex(ix.catalog.GetOrg(o.org.Name)).subscription.GetBacklog().Timestamp, clock)
	}
	heapSegments, files, err := ix.linkFiles(child)
	for attempt := 1; errors.Is(err, fs.ErrNotExist) && attempt < maxLinkAttempts; attempt++ {
		for _, link := range files {
			ix.indexer.queueRelease(link)
		}
		heapSegments, files, err = ix.linkFiles(child)
	}
	if err != nil {
		ix.indexer.Logger.Warn("cannot link segment files; their documents are indexed again",
			"directory", child.files.directory, "error", err)
		clear(backlogTimestamps)
	}
	child.bulk.setBuildMarker(true)
	child.inheritAudit(ix)
	child.recordPausedChange(keyspace.Timestamp(ix.pausedBacklog.timestamp.Load()))
	ix.mutex.RLock()
	defer ix.mutex.RUnlock()
	isServing := ix.scan.isStarted && (ix.scan.pendingCount == 0 || ix.scan.isInherited) && ix.GetSettings().Ready
	return child, func() { child.attachInherited(heapSegments, files, isServing, backlogTimestamps) }, nil
}

// attachInherited attaches a child's segments and starts indexing. backlogTimestamps has the oldest change that the segments of each
// organization lack. If isServing, an organization that gets all of them answers before its first round has ended.
func (ix *Index) attachInherited(heapSegments []ownedSegment, files []*storedFile, isServing bool, backlogTimestamps map[*orgIndex]keyspace.Timestamp) {
	inherited := map[*orgIndex][]*segment.Segment{}
	for _, owned := range heapSegments {
		inherited[owned.orgIndex] = append(inherited[owned.orgIndex], owned.segment)
	}
	for _, file := range files {
		var err error
		if file.entries, err = file.ReadEntries(); err != nil {
			ix.indexer.Logger.Warn("cannot read a linked segment file; its documents are indexed again", "error", err)
			clear(backlogTimestamps)
		}
		for _, entry := range file.entries {
			if org := ix.catalog.GetOrg(entry.Org); org != nil {
				o := ix.getOrgIndex(org)
				inherited[o] = append(inherited[o], entry.Segment)
			}
		}
	}
	for o, segments := range inherited {
		attached, isComplete := o.attachDenseSegments(segments)
		if ix.recordScanProgress(attached, 0); !isComplete {
			delete(backlogTimestamps, o)
		}
	}
	for _, file := range files {
		ix.files.addFile(file)
	}
	ix.needsSweep.Store(true)
	if isServing {
		// Only the parent's backlog is missing, and queries are waiting: the first rounds have the priority of edits.
		ix.mutex.Lock()
		ix.scan.isStarted, ix.scan.isInherited = true, true
		ix.mutex.Unlock()
		for o, timestamp := range backlogTimestamps {
			o.mutex.Lock()
			o.subscription.SetTakenTimestamp(timestamp)
			o.publishLocked()
			o.mutex.Unlock()
		}
		for _, o := range ix.getOrgIndexes() {
			ix.submitJob(job{class: roundClass, flow: ix.files.directory, run: o.startBatchedRound})
		}
	}
	ix.startIndexing()
	ix.startPersistIfDue()
}

// attachDenseSegments attaches segments, except for the sparse ones if they hold too many dead documents.
func (o *orgIndex) attachDenseSegments(segments []*segment.Segment) (attached catalog.Size, isComplete bool) {
	documents, liveCounts, totalCount := make([][]currentDocument, len(segments)), make([]int, len(segments)), 0
	for i, inherited := range segments {
		documents[i] = o.findDocuments(inherited, nil)
		for _, document := range documents[i] {
			liveCounts[i] += int(min(document.textTimestamp, 1))
		}
		totalCount += min(liveCounts[i], 1) * len(documents[i])
	}
	keepsAll := int64(totalCount) <= maxInheritedFactor*o.org.GetView().Size.DocumentCount+inheritedSlackCount
	isComplete = true
	for i, inherited := range segments {
		if liveCounts[i] > 0 && (keepsAll || len(documents[i]) <= maxInheritedFactor*liveCounts[i]) {
			attached.Add(o.attachDocuments(inherited, documents[i]))
		} else if liveCounts[i] > 0 || inherited.GetCorruption() != nil {
			isComplete = false
		}
	}
	return attached, isComplete
}

// linkFiles links the files that hold segments of the child's organizations into its directory. It returns their heap segments
// with the child's orgIndexes, and the links, newest first and without entries. It fails with fs.ErrNotExist if ix deletes a
// file first, by when ix has published the segments that replace it.
func (ix *Index) linkFiles(child *Index) (heapSegments []ownedSegment, links []*storedFile, err error) {
	defer ix.files.pinFiles().release()
	files := map[*segment.File]bool{}
	for _, o := range child.getOrgIndexes() {
		for live := range ix.getOrgIndex(ix.catalog.GetOrg(o.org.Name)).published.Load().index.GetSegments() {
			if file := live.GetFile(); file != nil {
				files[file] = true
			} else {
				heapSegments = append(heapSegments, ownedSegment{o, live})
			}
		}
	}
	filesystem := ix.indexer.FS
	if err = filesystem.RemoveAll(child.files.directory); len(files) > 0 {
		err = errors.Join(err, filesystem.MkdirAll(child.files.directory, 0o700))
	}
	for file := range files {
		path := strings.TrimSuffix(file.GetPath(), temporarySuffix)
		linkPath := filesystem.PathJoin(child.files.directory, filesystem.PathBase(path))
		if linkErr := filesystem.Link(path, linkPath); linkErr != nil {
			err = errors.Join(err, linkErr)
		} else {
			links = append(links, &storedFile{File: file.OpenLink(linkPath), path: linkPath})
		}
	}
	child.files.continueNumbering(ix.files)
	slices.SortFunc(links, func(a, b *storedFile) int { return strings.Compare(b.path, a.path) })
	return heapSegments, links, err
}

// NotifySplit is NotifyChanges for the organizations that catalog.RemoveSuffix changed.
func (ix *Index) NotifySplit(orgs []*catalog.Org, clock keyspace.Timestamp) {
	ix.scheduleChanges(orgs, clock)
	ix.mutex.Lock()
	for _, org := range orgs {
		// The last round of an organization that has left needs no entry here, once the scan has seen it.
		if ix.scan.isStarted && ix.catalog.GetOrg(org.Name) == nil {
			delete(ix.orgIndexes, org)
		}
	}
	// Which documents of an unfinished scan were done is not recorded, so the done share is kept.
	remaining := ix.getSizeInScope()
	share := min(1, float64(ix.scan.done.TextBytes)/float64(max(1, ix.scan.total.TextBytes)))
	ix.scan.total = remaining
	ix.scan.done.DocumentCount = int64(share * float64(remaining.DocumentCount))
	ix.scan.done.TextBytes = int64(share * float64(remaining.TextBytes))
	ix.mutex.Unlock()
}

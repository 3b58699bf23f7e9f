package generation

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"net/http/httputil"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
)

const (
	// copyFileBytes is the size after which a copy of segments starts another file.
	copyFileBytes = 16 << 20
	// fileBufferBytes is the size of the writes of a copy. Aligned, large ones let the kernel use large pages.
	fileBufferBytes = 512 << 10
)

// copyMissingSegments copies from the replicas that serve them the segments for which that costs less than indexing what this one lacks.
func (s *bulkScan) copyMissingSegments(ctx context.Context, pass *build.Pass) {
	ix, sources := s.owner, s.ListPeers(ctx)
	self, _, _ := ix.peers.GetNodes()
	copier := segmentCopier{peers: ix.peers, partition: ix.partition, key: ix.key, files: ix.files, sources: sources, adoptFile: ix.adoptScannedFile}
	// A further attempt follows if a source has failed, or has merged a segment meanwhile.
	for attempt := range sources {
		missing := pass.ListMissingTexts()
		if len(missing) == 0 || ctx.Err() != nil {
			return
		}
		orgs := slices.Sorted(maps.Keys(missing))
		listed, isListed := copier.listSegments(ctx, orgs, uint64(self)+uint64(attempt))
		var err error
		if isListed {
			err = copier.fetchSegments(ctx, slices.DeleteFunc(listed, func(summary *pb.SegmentSummary) bool { return !isWorthCopying(summary, missing[summary.Org]) }))
		} else if orgs = slices.DeleteFunc(orgs, func(org string) bool { return !missing[org].IsCheaperToCopy }); len(orgs) > 0 {
			// Replicas before cluster version 3 send only whole organizations.
			_, err = copier.downloadFiles(ctx, sources[attempt], &pb.CopySegmentsRequest{Orgs: orgs})
		}
		if err == nil {
			return
		}
		ix.indexer.Logger.Info("cannot copy segments", "directory", ix.files.directory, "error", err)
	}
}

// isWorthCopying assumes that the segment has each missing text within its timestamps.
func isWorthCopying(summary *pb.SegmentSummary, missing build.MissingTexts) bool {
	first, _ := slices.BinarySearch(missing.Timestamps, keyspace.Timestamp(summary.FirstTimestamp))
	end, _ := slices.BinarySearch(missing.Timestamps, keyspace.Timestamp(summary.LastTimestamp+1))
	return end > first && (missing.IsCheaperToCopy || (end-first)*build.IndexingToCopyCostRatio > int(summary.DocumentCount))
}

var fileBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, fileBufferBytes) }}

func copyFile(output io.Writer, input io.Reader) error {
	buffer := fileBuffers.Get().(*bufio.Writer)
	defer fileBuffers.Put(buffer)
	// The wrapper also hides the ReadFrom method of a file, which would bypass the buffer.
	buffer.Reset(pressure.NewYieldingWriter(output))
	_, err := buffer.ReadFrom(input)
	return errors.Join(err, buffer.Flush())
}

// SendSegments writes the response to request.
func (ix *Index) SendSegments(ctx context.Context, request *pb.CopySegmentsRequest, response io.Writer) error {
	defer ix.files.pinFiles().release()
	switch {
	case request.Round != nil:
		return ix.sendRound(ctx, request.Round, response)
	case request.Unit != nil:
		return ix.bulk.SendUnit(ctx, request, response, ix.indexer.Pressure.PaceSends(ctx, response))
	case request.ListsSegments:
		return ix.sendSegmentList(request.ListedOrgs, response)
	case len(request.Segments) > 0:
		return ix.sendListedSegments(request.Segments, ix.indexer.Pressure.PaceReplicaPart(ctx, response))
	default:
		return sendFiles(cutIntoFiles(ix.listPublishedSegments(request.Orgs)), ix.indexer.Pressure.PaceReplicaCopy(ctx, response))
	}
}

// listPublishedSegments requires that the files are pinned.
func (ix *Index) listPublishedSegments(orgs []string) (entries []segment.Entry) {
	for _, name := range orgs {
		if org := ix.catalog.GetOrg(name); org != nil {
			for live := range ix.getOrgIndex(org).published.Load().index.GetSegments() {
				entries = append(entries, segment.Entry{Org: name, Segment: live})
			}
		}
	}
	return entries
}

// sendSegmentList states timestamps only if orgs is not empty, since that reads the table of each segment.
func (ix *Index) sendSegmentList(orgs []string, response io.Writer) error {
	statesTimestamps := len(orgs) > 0
	if !statesTimestamps {
		for _, o := range ix.getOrgIndexes() {
			orgs = append(orgs, o.org.Name)
		}
	}
	list := &pb.SegmentList{BytesPerSecond: max(ix.indexer.Pressure.GetState().NetworkBytesPerSecond, 1)}
	files := ix.files.pinFiles()
	entries := ix.listPublishedSegments(orgs)
	ix.indexer.listings.addListing(ix, files, entries)
	for _, entry := range entries {
		summary, timestamps := getSegmentID(entry).encode(), timestampRange{}
		if statesTimestamps {
			if entry.Segment.PrefetchIdentities(); entry.Segment.ReadTable(func() { timestamps = getTextTimestamps(entry.Segment) }) != nil {
				continue // The scrub or a search reports the damage.
			}
		}
		summary.FirstTimestamp, summary.LastTimestamp = uint64(timestamps.first), uint64(timestamps.last)
		list.Segments = append(list.Segments, summary)
	}
	encoded, err := list.MarshalVT()
	if err == nil {
		_, err = response.Write(encoded)
	}
	return err
}

// sendListedSegments sends nothing of an organization that has been erased since the listing.
func (ix *Index) sendListedSegments(summaries []*pb.SegmentSummary, response io.Writer) error {
	var ids []segmentID
	for _, summary := range summaries {
		if org := ix.catalog.GetOrg(summary.Org); org != nil && !org.IsErased() {
			ids = append(ids, decodeSegmentID(summary))
		}
	}
	found, pins := ix.indexer.listings.findSegments(ix, ids)
	for _, pin := range pins {
		defer pin.release()
	}
	var entries []segment.Entry
	for _, id := range ids {
		if found[id] != nil {
			entries = append(entries, segment.Entry{Org: id.org, Segment: found[id]})
		}
	}
	return sendFiles([][]segment.Entry{entries}, response)
}

func cutIntoFiles(entries []segment.Entry) (files [][]segment.Entry) {
	lastFileBytes := copyFileBytes
	for _, entry := range entries {
		if lastFileBytes >= copyFileBytes {
			files, lastFileBytes = append(files, nil), 0
		}
		files[len(files)-1] = append(files[len(files)-1], entry)
		lastFileBytes += entry.Segment.GetSize()
	}
	return files
}

func sendFiles(files [][]segment.Entry, response io.Writer) error {
	for _, entries := range files {
		if len(entries) == 0 {
			continue
		}
		output := httputil.NewChunkedWriter(response)
		if err := segment.WriteFile(output, entries); err != nil {
			return err
		}
		if err := output.Close(); err != nil {
			return err
		}
	}
	return nil
}

package generation

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http/httputil"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/multisource"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
)

// segmentID names a segment among replicas. If it names two, the receiver's catalog still decides which documents count.
type segmentID struct {
	org           string
	documentCount uint32
	byteCount     uint64
}

func getSegmentID(entry segment.Entry) segmentID {
	return segmentID{entry.Org, uint32(entry.Segment.GetDocumentCount()), uint64(entry.Segment.GetSize())}
}

func decodeSegmentID(summary *pb.SegmentSummary) segmentID {
	return segmentID{summary.Org, summary.DocumentCount, summary.ByteCount}
}

func (id segmentID) encode() *pb.SegmentSummary {
	return &pb.SegmentSummary{Org: id.org, DocumentCount: id.documentCount, ByteCount: id.byteCount}
}

// segmentCopier copies the published segments of one index from other replicas into files.
type segmentCopier struct {
	peers     Peers
	partition keyspace.PartitionID
	key       Key
	files     *fileSet
	sources   []NodeID
	// adoptFile takes each verified file.
	adoptFile func(*storedFile) error
}

func (c segmentCopier) download(ctx context.Context, source NodeID, request *pb.CopySegmentsRequest, consume func(io.Reader) error) error {
	request.PartitionId, request.GenerationId, request.GenerationUuid = uint32(c.partition), uint64(c.key.ID), []byte(c.key.UUID)
	return c.peers.Download(ctx, source, request, build.CopyTimeout, consume)
}

// fetchLists returns the lists of the sources, in their order. It omits one that takes much longer than the first.
func (c segmentCopier) fetchLists(ctx context.Context, orgs []string) []*pb.SegmentList {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, lists := time.Now(), make([]*pb.SegmentList, len(c.sources))
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(time.Since(start)+build.ClaimTimeout, cancel) })
	var calls sync.WaitGroup
	for i, source := range c.sources {
		calls.Go(func() {
			// The other sources stand in for one that fails.
			_ = c.download(ctx, source, &pb.CopySegmentsRequest{ListsSegments: true, ListedOrgs: orgs}, func(response io.Reader) error {
				list := &pb.SegmentList{}
				encoded, err := io.ReadAll(response)
				if err = cmp.Or(err, list.UnmarshalVT(encoded)); err == nil && list.BytesPerSecond > 0 {
					lists[i] = list
					startTimeout()
				}
				return err
			})
		})
	}
	calls.Wait()
	return slices.DeleteFunc(lists, func(list *pb.SegmentList) bool { return list == nil })
}

// listSegments returns the segments of orgs, or of all organizations if that is empty. Replicas merge differently, so those of
// one organization are from one source, which is neither slow nor incomplete. Receivers with consecutive ranks choose different ones.
func (c segmentCopier) listSegments(ctx context.Context, orgs []string, rank uint64) (chosen []*pb.SegmentSummary, isListed bool) {
	type offer struct {
		segments                      []*pb.SegmentSummary
		documentCount, bytesPerSecond float64
	}
	lists, offersByOrg := c.fetchLists(ctx, orgs), map[string][]offer{}
	for i, list := range lists {
		for _, summary := range list.Segments {
			if offersByOrg[summary.Org] == nil {
				offersByOrg[summary.Org] = make([]offer, len(lists))
			}
			o := &offersByOrg[summary.Org][i]
			o.segments, o.documentCount, o.bytesPerSecond = append(o.segments, summary), o.documentCount+float64(summary.DocumentCount), list.BytesPerSecond
		}
	}
	for _, org := range slices.Sorted(maps.Keys(offersByOrg)) {
		offers := offersByOrg[org]
		for _, getValue := range []func(offer) float64{func(o offer) float64 { return o.documentCount }, func(o offer) float64 { return o.bytesPerSecond }} {
			greatest := getValue(slices.MaxFunc(offers, func(a, b offer) int { return cmp.Compare(getValue(a), getValue(b)) }))
			offers = slices.DeleteFunc(offers, func(o offer) bool { return getValue(o) < greatest/2 })
		}
		chosen = append(chosen, offers[(keyspace.HashName(org)/2+rank)%uint64(len(offers))].segments...)
	}
	return chosen, len(lists) > 0
}

// fetchSegments takes each of summaries from any source that has it.
func (c segmentCopier) fetchSegments(ctx context.Context, summaries []*pb.SegmentSummary) error {
	isListed := map[segmentID]bool{}
	summaries = slices.DeleteFunc(summaries, func(summary *pb.SegmentSummary) (isRepeated bool) {
		isRepeated, isListed[decodeSegmentID(summary)] = isListed[decodeSegmentID(summary)], true
		return isRepeated
	})
	missing, err := multisource.Download[NodeID, *pb.SegmentSummary]{
		Sources: c.sources, Items: summaries, BatchBytes: copyFileBytes, GetSize: func(summary *pb.SegmentSummary) int64 { return int64(summary.ByteCount) },
		FetchBatch: func(ctx context.Context, source NodeID, batch []*pb.SegmentSummary) ([]*pb.SegmentSummary, error) {
			isReceived, err := c.downloadFiles(ctx, source, &pb.CopySegmentsRequest{Segments: batch})
			return slices.DeleteFunc(slices.Clone(batch), func(summary *pb.SegmentSummary) bool { return isReceived[decodeSegmentID(summary)] }), err
		},
	}.FetchAll(ctx)
	if len(missing) > 0 {
		var missingBytes uint64
		for _, summary := range missing {
			missingBytes += summary.ByteCount
		}
		return errors.Join(fmt.Errorf("no replica has sent %d of %d segments, with %d bytes", len(missing), len(summaries), missingBytes), err)
	}
	return nil
}

// downloadFiles returns the segments that it has adopted, also with an error.
func (c segmentCopier) downloadFiles(ctx context.Context, source NodeID, request *pb.CopySegmentsRequest) (map[segmentID]bool, error) {
	isReceived := map[segmentID]bool{}
	return isReceived, c.download(ctx, source, request, func(response io.Reader) error {
		for input := bufio.NewReader(response); ; {
			if _, err := input.Peek(1); errors.Is(err, io.EOF) {
				return nil
			}
			if c.files.indexer.isDiskFull.Load() {
				return fmt.Errorf("the disk of %s has no space for builds: %w", c.files.directory, diskspace.ErrReserved)
			}
			file, err := c.files.writeFile(func(output io.Writer) error { return copyFile(output, httputil.NewChunkedReader(input)) })
			if err != nil {
				return err
			}
			var ids []segmentID
			for _, entry := range file.entries {
				ids = append(ids, getSegmentID(entry))
			}
			if err := c.adoptFile(file); err != nil {
				return err
			}
			for _, id := range ids {
				isReceived[id] = true
			}
		}
	})
}

package generation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httputil"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
)

const (
	// copyFileBytes is the size after which a copy of whole organizations starts another file.
	copyFileBytes = 16 << 20
	// fileBufferBytes is the size of the writes of a copy. Aligned, large ones let the kernel use large pages.
	fileBufferBytes = 512 << 10
)

// copyOrgs copies the organizations that this replica mostly lacks from one that serves them.
func (s *bulkScan) copyOrgs(ctx context.Context, pass *build.Pass) {
	ix := s.owner
	for _, source := range s.ListPeers(ctx) {
		orgs := pass.FindMissingOrgs()
		if len(orgs) == 0 || ctx.Err() != nil {
			return
		}
		if err := s.DownloadSegments(ctx, source, &pb.CopySegmentsRequest{Orgs: orgs}, ix.receiveFiles); err != nil {
			ix.indexer.Logger.Info("cannot copy segments", "directory", ix.files.directory, "node", source, "error", err)
		}
	}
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

func (ix *Index) receiveFiles(response io.Reader) error {
	for input := bufio.NewReader(response); ; {
		if _, err := input.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		if err := ix.receiveFile(httputil.NewChunkedReader(input)); err != nil {
			return err
		}
	}
}

func (ix *Index) receiveFile(input io.Reader) error {
	if ix.indexer.isDiskFull.Load() {
		return fmt.Errorf("the disk of %s has no space for builds", ix.files.directory)
	}
	file, err := ix.files.writeFile(func(output io.Writer) error { return copyFile(output, input) })
	if err != nil {
		return err
	}
	return ix.adoptScannedFile(file)
}

// SendSegments writes the response to request.
func (ix *Index) SendSegments(ctx context.Context, request *pb.CopySegmentsRequest, response io.Writer) error {
	defer ix.files.pinFiles().release()
	switch {
	case request.Round != nil:
		return ix.sendRound(ctx, request.Round, response)
	case request.Unit != nil:
		return ix.bulk.SendUnit(ctx, request, response, ix.indexer.Pressure.PaceSends(ctx, response))
	default:
		return ix.sendOrgs(ctx, request.Orgs, ix.indexer.Pressure.PaceReplicaCopy(ctx, response))
	}
}

func (ix *Index) sendOrgs(ctx context.Context, names []string, response io.Writer) error {
	var files [][]segment.Entry
	lastFileBytes := copyFileBytes
	for _, name := range names {
		org := ix.catalog.GetOrg(name)
		if org == nil {
			continue
		}
		for live := range ix.getOrgIndex(org).published.Load().index.GetSegments() {
			if lastFileBytes >= copyFileBytes {
				files, lastFileBytes = append(files, nil), 0
			}
			files[len(files)-1] = append(files[len(files)-1], segment.Entry{Org: name, Segment: live})
			lastFileBytes += live.GetSize()
		}
	}
	for _, entries := range files {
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

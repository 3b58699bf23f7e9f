package transfer

import (
	"context"
	"fmt"
	"math"
	"sort"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/keyspace"
)

const (
	// intervalPageCount is the planned size of an interval. The part of its last page that lies
	// beyond it is read twice.
	intervalPageCount = 3.5
	// intervalBufferCount is the number of pages that an interval may read before its turn.
	intervalBufferCount = 4
)

// feedPage keeps changes as the router wrote them, so a backup has every operation and field of the feed.
type feedPage struct {
	Changes  []jsontext.Value `json:"changes"`
	Next     string           `json:"next"`
	CaughtUp bool             `json:"caught_up"`
}

// getPosition returns the position of a change, or "" if it has none.
func (p *feedPage) getPosition(index int) string {
	var change struct {
		Position string `json:"position"`
	}
	// The page was valid JSON.
	_ = json.Unmarshal(p.Changes[index], &change)
	return change.Position
}

// feedReader sends pages to output in position order, without gaps or repetitions.
type feedReader struct {
	api         *client.Client
	org         string
	concurrency int
	output      chan<- *feedPage
}

// readUntilCaughtUp alternates one page with a round of concurrent intervals. A write moves its
// register to the end of the feed, so the last request must start after all others have ended, and
// must be caught up: ending at a position chosen in advance would lose documents.
func (r *feedReader) readUntilCaughtUp(ctx context.Context, after string) error {
	for {
		page, err := r.readPage(ctx, after)
		if err != nil {
			return err
		}
		if err := sendPage(ctx, r.output, page); err != nil || page.CaughtUp {
			return err
		}
		if after, err = r.readIntervals(ctx, page.Next, r.planIntervals(page)); err != nil {
			return err
		}
	}
}

// planIntervals returns the last positions of the intervals that follow page. It assumes that the
// changes are as dense as in page; a wrong estimate only costs time.
func (r *feedReader) planIntervals(page *feedPage) (ends []string) {
	if r.concurrency < 2 || len(page.Changes) < 2 {
		return nil
	}
	// The later half, doubled, since a sparse history often precedes a bulk load.
	middle, middleErr := keyspace.ParsePosition(page.getPosition((len(page.Changes) - 1) / 2))
	end, endErr := keyspace.ParsePosition(page.Next)
	if middleErr != nil || endErr != nil {
		return nil
	}
	width := keyspace.Timestamp(2*intervalPageCount) * (end.Timestamp - middle.Timestamp)
	end.Partition = math.MaxUint32
	for len(ends) < r.concurrency && end.Timestamp+width > end.Timestamp {
		end.Timestamp += width
		ends = append(ends, end.String())
	}
	return ends
}

// readIntervals returns the position up to which it has sent the feed. It stops at the first
// interval that reaches the end of the feed, since writes may still enter that interval.
func (r *feedReader) readIntervals(ctx context.Context, after string, ends []string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	buffers, errs := make([]chan *feedPage, len(ends)), make([]error, len(ends))
	starts := append([]string{after}, ends...)
	for i, end := range ends {
		buffers[i] = make(chan *feedPage, intervalBufferCount)
		readers.Go(func() {
			defer close(buffers[i])
			errs[i] = r.readInterval(ctx, starts[i], end, buffers[i])
		})
	}
	for i, end := range ends {
		for page := range buffers[i] {
			if err := sendPage(ctx, r.output, page); err != nil {
				return "", err
			}
			after = page.Next
		}
		if errs[i] != nil || after != end {
			return after, errs[i]
		}
	}
	return after, nil
}

func (r *feedReader) readInterval(ctx context.Context, after, end string, output chan<- *feedPage) error {
	for after < end {
		page, err := r.readPage(ctx, after)
		if err != nil {
			return err
		}
		if page.Next > end {
			count := sort.Search(len(page.Changes), func(index int) bool { return page.getPosition(index) > end })
			page.Changes, page.Next = page.Changes[:count], end
		}
		if err := sendPage(ctx, output, page); err != nil || page.CaughtUp {
			return err
		}
		after = page.Next
	}
	return nil
}

func (r *feedReader) readPage(ctx context.Context, after string) (*feedPage, error) {
	var body []byte
	err := retryTransientErrors(ctx, func() (err error) {
		body, err = r.api.ReadChangesJSON(ctx, client.ChangesRequest{Org: r.org, After: after})
		return err
	})
	if err != nil {
		return nil, err
	}
	page := &feedPage{}
	if err := json.Unmarshal(body, page); err != nil {
		return nil, fmt.Errorf("decode the changes after position %q: %w", after, err)
	}
	return page, nil
}

func sendPage(ctx context.Context, output chan<- *feedPage, page *feedPage) error {
	select {
	case output <- page:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

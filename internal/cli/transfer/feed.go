package transfer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// catchUpFactor times the duration of its first pass lets a cursor catch up with writes at up to 80% of its rate.
const catchUpFactor = 4

// maxStalledPageCount is how many pages may lack a snapshot, or leave the cursor unchanged, before the catch-up timeout applies.
const maxStalledPageCount = 10

// feedPage keeps changes as the router wrote them, so a backup has every operation and field of the feed.
type feedPage struct {
	Changes   []jsontext.Value `json:"changes"`
	Next      string           `json:"next"`
	CaughtUp  bool             `json:"caught_up"`
	Latest    string           `json:"latest"`
	HistoryID string           `json:"history_id"`
	Snapshot  string           `json:"snapshot"`
}

// formatNext returns a position that only the page's cluster accepts, and only until a recovery.
func (p *feedPage) formatNext() string {
	suffix := "." + p.HistoryID
	return strings.TrimSuffix(strings.TrimSuffix(p.Next, suffix)+suffix, ".")
}

// planCursors returns the first request of each shard. A partition is read once for each shard
// that it overlaps, so there are no more shards than partitions.
func planCursors(ctx context.Context, api *client.Client, options ExportOptions) ([]client.ChangesRequest, error) {
	cursor := client.ChangesRequest{Org: options.Org, After: options.After}
	if options.Org != "" || options.Concurrency < 2 {
		return []client.ChangesRequest{cursor}, nil
	}
	var cluster *client.Cluster
	if err := retryTransientErrors(ctx, func(ctx context.Context) (err error) {
		cluster, err = api.GetCluster(ctx)
		return err
	}); err != nil {
		return nil, err
	}
	cursors := make([]client.ChangesRequest, max(min(options.Concurrency, len(cluster.Partitions)), 1))
	for index := range cursors {
		cursor.Shard = fmt.Sprintf("%d/%d", index, len(cursors))
		cursors[index] = cursor
	}
	return cursors, nil
}

// readFeed sends the changes of each cursor in position order, and returns a position up to which all are read.
//
// A write moves its register to the end of the feed, so a cursor must catch up: ending at a position
// chosen in advance would lose documents. A round lets every cursor catch up once. Rounds repeat
// while they get shorter, so that a small shard is not left as it was at the start.
func readFeed(ctx context.Context, api *client.Client, cursors []client.ChangesRequest, minCatchUpTimeout time.Duration, output chan<- *feedPage) (string, error) {
	limiter := newConcurrencyLimiter(api, len(cursors))
	sorters := make([]changeSorter, len(cursors))
	for index := range sorters {
		sorters[index] = changeSorter{output, map[string]jsontext.Value{}}
	}
	for previousCount := int64(math.MaxInt64); ; {
		if len(cursors) > 1 {
			// A page of the whole feed closes every partition up to the last change, so that the
			// position of an idle shard advances too.
			if _, err := readPage(ctx, limiter, client.ChangesRequest{After: getLeastPosition(cursors), Limit: 1}); err != nil {
				return "", err
			}
		}
		var pageCount atomic.Int64
		readers, ctx := errgroup.WithContext(ctx)
		for index := range cursors {
			readers.Go(func() error {
				return readUntilCaughtUp(ctx, limiter, &cursors[index], minCatchUpTimeout, sorters[index], &pageCount)
			})
		}
		if err := readers.Wait(); err != nil {
			return "", err
		}
		count := pageCount.Load()
		if len(cursors) == 1 || count == int64(len(cursors)) || count >= previousCount {
			break
		}
		previousCount = count
	}
	for _, sorter := range sorters {
		if err := sorter.flushChanges(ctx, func(string) bool { return true }); err != nil {
			return "", err
		}
	}
	return trimProvisionalPosition(getLeastPosition(cursors)), nil
}

// trimProvisionalPosition returns the complete position from which after continues, with the same history ID.
func trimProvisionalPosition(after string) string {
	text, _, _ := strings.Cut(after, ".")
	if position, err := keyspace.ParseFeedPosition(text); err == nil {
		return position.Complete.String() + after[len(text):]
	}
	return after
}

func getLeastPosition(cursors []client.ChangesRequest) string {
	position := cursors[0].After
	for _, cursor := range cursors {
		position = min(position, cursor.After)
	}
	return position
}

// readUntilCaughtUp ends in bounded time. Its first pass reads up to the end that the feed had at the
// start, a stretch that writes only shorten. The rest is read from a snapshot, whose end is fixed.
// A lost snapshot is replaced by a later one, and only that has a timeout.
func readUntilCaughtUp(ctx context.Context, limiter *concurrencyLimiter, cursor *client.ChangesRequest, minCatchUpTimeout time.Duration, sorter changeSorter, pageCount *atomic.Int64) error {
	var firstPassEnd string
	var firstPassDuration time.Duration
	for start, stalledPageCount := time.Now(), 0; ; {
		page, err := readPage(ctx, limiter, *cursor)
		if err != nil {
			return err
		}
		if err := sorter.addPage(ctx, page); err != nil {
			return err
		}
		pageCount.Add(1)
		if firstPassEnd = cmp.Or(firstPassEnd, page.Latest); cursor.After < min(firstPassEnd, page.formatNext()) {
			firstPassDuration = time.Since(start)
		}
		isStalled := cursor.After == page.formatNext() && (page.Snapshot == "" || page.Snapshot == cursor.Snapshot) || cursor.After >= firstPassEnd && page.Snapshot == ""
		if cursor.After, cursor.Snapshot = page.formatNext(), page.Snapshot; page.CaughtUp {
			return nil
		}
		// A router that reports no history_id has no snapshots either.
		if cursor.Snapshot == "" && page.Next >= firstPassEnd && page.HistoryID != "" {
			cursor.Snapshot = client.NewSnapshot
		}
		if !isStalled {
			continue
		}
		stalledPageCount++
		if timeout := max(catchUpFactor*firstPassDuration, minCatchUpTimeout); stalledPageCount > maxStalledPageCount && time.Since(start)-firstPassDuration > timeout {
			return fmt.Errorf("the export did not catch up with new writes%s within %s, and the nodes kept no snapshot for it: check their health, their free disk space and the rate of changes to groups that are both allowed and denied, or raise --catch-up-timeout",
				describeMostWrittenOrg(page), timeout.Round(time.Second))
		}
	}
}

// describeMostWrittenOrg returns "" for an empty page.
func describeMostWrittenOrg(page *feedPage) string {
	byteCounts, largest := map[string]int{}, ""
	for _, change := range page.Changes {
		var line struct {
			Org string `json:"org"`
		}
		if json.Unmarshal(change, &line) == nil {
			if byteCounts[line.Org] += len(change); byteCounts[line.Org] > byteCounts[largest] {
				largest = line.Org
			}
		}
	}
	if largest == "" {
		return ""
	}
	return fmt.Sprintf(", mostly to organization %q,", largest)
}

func readPage(ctx context.Context, limiter *concurrencyLimiter, cursor client.ChangesRequest) (*feedPage, error) {
	var body []byte
	err := limiter.retryRequest(ctx, func(ctx context.Context) (isLarge bool, err error) {
		body, err = limiter.api.ReadChangesJSON(ctx, cursor)
		return cursor.Limit == 0, err
	})
	if err != nil {
		return nil, err
	}
	page := &feedPage{}
	if err := json.Unmarshal(body, page); err != nil {
		return nil, fmt.Errorf("decode the changes after position %q: %w", cursor.After, err)
	}
	return page, nil
}

package router

import (
	"context"
	"strconv"

	"github.com/genswitch/genswitch/internal/router/feed"
)

type changesResponseJSON struct {
	Changes   []lineJSON `json:"changes"`
	Next      string     `json:"next"`
	CaughtUp  bool       `json:"caught_up"`
	Latest    string     `json:"latest"`
	HistoryID string     `json:"history_id"`
	Snapshot  string     `json:"snapshot,omitzero"`
}

func (s *server) getFeedCluster() feed.Cluster {
	return feed.Cluster{Dispatcher: s.dispatcher, Routing: s.routing}
}

func handleChanges(s *server, ctx context.Context, x *exchange) (_ response, err error) {
	request := feed.Request{After: x.query.Get("after"), Snapshot: x.query.Get("snapshot")}
	if request.Org, err = x.getQueryIdentifier("org"); err != nil {
		return response{}, err
	}
	if request.Limit, err = x.getQueryLimit(); err != nil {
		return response{}, err
	}
	if x.query.Has("shard") {
		request.Shard = new(x.query.Get("shard"))
	}
	reader := feed.Reader{Cluster: s.getFeedCluster(), Watcher: s.watcher, CompleteErasure: func(ctx context.Context, org string) error {
		isErased, err := s.eraser.fetchErasure(ctx, org)
		if err == nil && !isErased {
			_, err = s.eraser.eraseOrg(ctx, org)
		}
		return err
	}}
	page, err := reader.ReadPage(ctx, request, x.ticket)
	if err != nil {
		return response{}, err
	}
	body := &changesResponseJSON{make([]lineJSON, len(page.Changes)), page.Next, page.CaughtUp, page.Latest, page.HistoryID, page.Snapshot}
	for index, change := range page.Changes {
		if body.Changes[index], err = formatLine(change.Operation); err != nil {
			return response{}, err
		}
		body.Changes[index].Position = new(change.Position.String())
	}
	return response{body: body, isStreamed: true}, nil
}

// getQueryLimit returns maxPageLimit if the parameter is absent.
func (x *exchange) getQueryLimit() (int, error) {
	if !x.query.Has("limit") {
		return maxPageLimit, nil
	}
	// A malformed number parses as 0 or an extreme, which validateLimit rejects.
	limit, _ := strconv.ParseInt(x.query.Get("limit"), 10, 64)
	return int(limit), validateLimit(limit)
}

package router

import (
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/router/ingest"
)

func (s *server) handleEraseOrg(ctx context.Context, x *exchange) (response, error) {
	result, err := s.eraser.eraseOrg(ctx, x.org)
	return response{body: &result}, err
}

func (i *bulkItem) isPendingErasure() bool { return i.Operation.GetKind() == kindEraseOrg }

// takeErasures returns copies of the erase_org lines, which belong to no single partition, and the other valid lines.
func takeErasures(items []bulkItem) (erasures []*bulkItem, others []*ingest.Line) {
	for i := range items {
		if item := &items[i]; item.isPendingErasure() {
			erasures = append(erasures, new(*item))
		} else if item.awaitLine != nil {
			others = append(others, item.awaitLine, &item.Line)
		} else if item.Operation != nil {
			others = append(others, &item.Line)
		}
	}
	return erasures, others
}

// writeErasures sets the outcome of erasures. The first error fails the remaining ones.
func (s *server) writeErasures(ctx context.Context, erasures []*bulkItem, timeout time.Duration) {
	var err error
	for _, item := range erasures {
		if err == nil {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			item.Result, err = s.eraser.eraseOrg(ctx, item.erasedOrg)
			cancel()
		}
		item.Err = err
	}
}

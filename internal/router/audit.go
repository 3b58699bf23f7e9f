package router

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
)

// An action that can change anything is logged before it runs, since it can take effect although the router
// crashes, and again with its status. No entry holds a body, since that can hold documents or queries.

func (e *endpoint) isAudited() bool {
	return e.access == accessOrgAdmin || e.access == accessFeed || e.access == accessClusterAdmin && (e.method != http.MethodGet || e.returnsQueries)
}

var errAuditLogBlocked = apierror.New(apierror.Unavailable, "the router's audit log is blocked, so it starts no administrative action: use another router")

// writeAuditEntry fails only if the output is blocked. An output without a reader would refuse actions until a restart.
func (s *server) writeAuditEntry(x *exchange, message string, fields ...any) error {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add(fields...)
	if errors.Is(s.auditLogger.Handler().Handle(x.request.Context(), record), os.ErrDeadlineExceeded) {
		return errAuditLogBlocked
	}
	return nil
}

func (s *server) logRequest(x *exchange, message string, fields ...any) error {
	request := []any{"token_id", x.claims.Id, "method", x.request.Method, "path", x.request.URL.RequestURI()}
	return s.writeAuditEntry(x, message, slices.Concat(request, fields, []any{"remote_address", x.request.RemoteAddr}, x.auditFields)...)
}

// logAdminActionStart precedes the handler of an authorized request.
func (s *server) logAdminActionStart(x *exchange) error {
	if x.endpoint.isAudited() && x.endpoint.method != http.MethodGet {
		return s.logRequest(x, "admin action started")
	}
	return nil
}

// logAdminAction records a request with a signed token to an endpoint for admins, refused or not. The reads that
// consoles poll are left out. A bulk request whose token is refused counts, since its unread lines may be administrative.
func (s *server) logAdminAction(x *exchange, status int) {
	if x.claims == nil || x.endpoint == nil {
		return
	}
	if x.endpoint.isAudited() || x.endpoint.access == accessBulk && (status == http.StatusUnauthorized || status == http.StatusForbidden) {
		_ = s.logRequest(x, "admin action", "status", status) // The entry stays queued.
	}
}

func (s *server) logLine(x *exchange, message string, item *bulkItem, fields ...any) error {
	return s.writeAuditEntry(x, message, append([]any{"token_id", x.claims.Id, "op", api.OpEraseOrg, "org", item.erasedOrg,
		"remote_address", x.request.RemoteAddr}, fields...)...)
}

// logAdminLineStarts precedes the writes of items. Only an erasure needs the admin role.
func (s *server) logAdminLineStarts(x *exchange, items []bulkItem) error {
	for i := range items {
		if items[i].isPendingErasure() {
			if err := s.logLine(x, "admin line started", &items[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// logAdminLine records the final status of item, refused or not.
func (s *server) logAdminLine(x *exchange, item *bulkItem, status int) {
	if item.erasedOrg != "" {
		_ = s.logLine(x, "admin line", item, "status", status) // The entry stays queued.
	}
}

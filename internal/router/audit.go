package router

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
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

// adminLine is what the audit log records of a bulk line that needs the admin role.
type adminLine struct{ op, org, id, principal string }

// describeAdminLine returns nil for an operation of the write role.
func describeAdminLine(operation *pb.Operation) *adminLine {
	if !isAdministrative(operation) {
		return nil
	}
	return &adminLine{operationNames[operation.Kind], operation.Org, operation.Id, operation.Principal}
}

func (s *server) logLine(x *exchange, message string, line *adminLine, fields ...any) error {
	if line.principal != "" {
		fields = append(fields, "principal", line.principal)
	}
	return s.writeAuditEntry(x, message, append([]any{"token_id", x.claims.Id, "op", line.op, "org", line.org, "id", line.id,
		"remote_address", x.request.RemoteAddr}, fields...)...)
}

// logAdminLineStarts precedes the writes of items.
func (s *server) logAdminLineStarts(x *exchange, items []bulkItem) error {
	for i := range items {
		if items[i].adminLine != nil && items[i].operation != nil {
			if err := s.logLine(x, "admin line started", items[i].adminLine); err != nil {
				return err
			}
		}
	}
	return nil
}

// logAdminLine records the final status of item, refused or not.
func (s *server) logAdminLine(x *exchange, item *bulkItem) {
	if item.adminLine != nil {
		_ = s.logLine(x, "admin line", item.adminLine, "status", item.Status) // The entry stays queued.
	}
}

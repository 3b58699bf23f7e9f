package router

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/jsonitems"
	"github.com/genswitch/genswitch/internal/load/admission"
)

// requestClass selects a limiter. Classes share no capacity, so none can exhaust another's.
type requestClass string

const (
	// classPublic has no limiter.
	classPublic requestClass = "public"
	classQuery  requestClass = "query"
	classBulk   requestClass = "bulk"
	classEdit   requestClass = "edit"
	// classSplitMembership is an admitted request of classBulk that has a split organization's memberships.
	classSplitMembership requestClass = "split membership"
	// classRefusedEdit is a refused put or bulk request, while the router reads and writes its permission changes.
	classRefusedEdit requestClass = "refused edit"
	// classRefusedPermission takes over a bulk request of classRefusedEdit at its first line that is no edit. Imports of puts cannot fill it.
	classRefusedPermission requestClass = "refused permission"
	classPermission        requestClass = "permission"
	// classPermissionBulk is a large ACL, or a large bulk request whose first line is not a put.
	classPermissionBulk requestClass = "permission bulk"
	// classExport is the change feed and /v1/analyze, whose responses are large.
	classExport requestClass = "export"
	classAdmin  requestClass = "admin"
	// classRollback is the requests of classAdmin that isRollbackStep selects.
	classRollback requestClass = "rollback"
	// classRestore is the lines of a backup.
	classRestore requestClass = "restore"
)

// bulkExpansion is the memory of a bulk request of ordinary documents, in multiples of its body.
const bulkExpansion = 2

// minRequestsPerCore queries, and as many edits, may run however slow they are.
const minRequestsPerCore = 24

// initialOrgQueriesPerCore bounds the work that the start of a flood can queue.
const initialOrgQueriesPerCore = 128

func newLimiters() map[requestClass]*admission.Limiter {
	limiters := map[requestClass]*admission.Limiter{}
	add := func(class requestClass, requestCount, byteCount int64, maxWait time.Duration, yieldsTo ...*admission.Limiter) *admission.Limiter {
		config := admission.Config{
			Refusal: fmt.Sprintf("the router has no capacity for further %s requests", class), MaxWait: maxWait, YieldsTo: yieldsTo,
			Capacity: admission.Usage{RequestCount: requestCount, ByteCount: byteCount}, QueueCapacity: admission.Usage{RequestCount: max(requestCount, 256)},
		}
		coreCount := int64(runtime.GOMAXPROCS(0))
		if class == classQuery || class == classEdit {
			config.MinRequestCount = minRequestsPerCore * coreCount
		}
		if class == classQuery {
			config.MaxQueueAge, config.BurstTolerance, config.InitialOrgRequestCount = maxWait/2, 500*time.Millisecond, initialOrgQueriesPerCore*coreCount
		}
		limiters[class] = admission.NewLimiter(config)
		return limiters[class]
	}
	permission := add(classPermission, 4096, 128<<20, time.Second)
	edit := add(classEdit, 1024, 96<<20, 500*time.Millisecond, permission)
	add(classBulk, 64, 192<<20, time.Second, edit, permission)
	add(classSplitMembership, 4096, 32<<20, time.Second)
	add(classPermissionBulk, 32, 192<<20, time.Second)
	add(classRefusedEdit, 4096, 256<<20, 500*time.Millisecond)
	add(classRefusedPermission, 1024, 128<<20, 500*time.Millisecond)
	add(classQuery, 1024, 256<<20, 100*time.Millisecond)
	add(classExport, 32, 512<<20, time.Second)
	add(classRestore, 64, 256<<20, time.Second, edit, permission)
	add(classAdmin, 512, 64<<20, time.Second)
	add(classRollback, 512, 64<<20, time.Second)
	return limiters
}

// isRollbackStep reports whether e withdraws a generation or a token, or returns the sequence for that. No other admin request may delay those.
func (e *endpoint) isRollbackStep() bool {
	return e.pattern == "/v1/rollback" || e.pattern == "/v1/route" || e.pattern == "/v1/tokens/{id}" && e.method == http.MethodDelete
}

// newParseLimiter bounds the goroutines that parse and compress large bodies, so that small requests
// keep some processors. Its callers have been admitted, which bounds its queue.
func newParseLimiter() *admission.Limiter {
	workerCount := int64(max(runtime.GOMAXPROCS(0)*3/4, 1))
	return admission.NewLimiter(admission.Config{
		Refusal: "the router has no capacity to parse further large requests", MaxWait: requestTimeout,
		Capacity: admission.Usage{RequestCount: workerCount}, OrgRequestCount: workerCount, QueueCapacity: admission.Usage{RequestCount: 1 << 16},
	})
}

// acquireParser waits for a processor if the body of x is large.
func (s *server) acquireParser(ctx context.Context, x *exchange, bodyBytes int) (release func(), err error) {
	if bodyBytes <= maxSmallBodyBytes {
		return func() {}, nil
	}
	ticket, err := s.parseLimiter.Acquire(ctx, x.org, 0)
	return ticket.Release, err
}

// admitRequest sets x.ticket, or fails with Overloaded.
func (s *server) admitRequest(x *exchange, endpoint *endpoint) (err error) {
	ctx, bodyBytes := x.request.Context(), max(x.request.ContentLength, 0)
	x.class = endpoint.class
	if x.class == classBulk {
		if x.org, x.class = classifyBulk(x); x.hasReadFailed {
			return apierror.New(apierror.Overloaded, "request body: timeout at its start")
		}
		x.org = x.getChargedOrg()
		bodyBytes, x.prepaidBytes = bulkExpansion*bodyBytes, (bulkExpansion-1)*bodyBytes
	} else if x.class == classPermission && bodyBytes > maxSmallBodyBytes {
		x.class = classPermissionBulk
	} else if endpoint.isRollbackStep() {
		x.class = classRollback
	}
	if fault.IsInjected(fault.RefuseEdits) && (x.class == classEdit || x.class == classBulk) {
		return apierror.New(apierror.Overloaded, "the fault plan refuses edits")
	}
	if x.class == classQuery && s.flood.isSuspended(x.org) {
		return s.limiters[classQuery].BuildRefusal()
	}
	x.ticket, err = s.limiters[x.class].Acquire(ctx, x.org, bodyBytes)
	return err
}

// reserveBytes charges x for further memory, or fails with Overloaded.
func (x *exchange) reserveBytes(byteCount int64) error {
	if x.prepaidBytes -= byteCount; x.prepaidBytes >= 0 {
		return nil
	}
	byteCount, x.prepaidBytes = -x.prepaidBytes, 0
	return x.ticket.ReserveBytes(byteCount)
}

// reserveDecodedBody charges x for the decoded form of a body with many members or elements, such as a long filter. A write is
// exempt: it keeps no such form, and a revocation must not be refused for it.
func (x *exchange) reserveDecodedBody() error {
	const bytesPerItem, maxUnchargedCount = 128, 256
	if x.class != classQuery && x.class != classExport && x.class != classAdmin {
		return nil
	}
	if count := jsonitems.Count(x.body); count > maxUnchargedCount {
		return x.ticket.ReserveBytes(bytesPerItem * int64(count))
	}
	return nil
}

// isClassHalfFree reports whether x may wait for a leaderless partition. The other half is for the healthy ones.
// classSplitMembership is exempt, since it refuses no request when it is full.
func (x *exchange) isClassHalfFree() bool {
	return x.ticket == nil || x.hasSplitMembershipTicket || x.ticket.IsLimiterHalfFree()
}

// reportRefusal makes the router admit less of the class and organization of x. Permission changes
// are exempt: the refusal of one batch must not hold back a single revocation.
func (x *exchange) reportRefusal() {
	if x.ticket != nil && x.editRefusal == nil && x.class != classPermission && x.class != classPermissionBulk {
		x.ticket.ReportRefusal()
	}
}

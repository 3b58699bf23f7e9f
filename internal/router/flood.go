package router

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/load/admission"
	"github.com/genswitch/genswitch/internal/router/auth"
	"github.com/genswitch/genswitch/internal/router/shedding"
)

// ordinaryRefusalsPerSecond pass through the HTTP server, where they take about 1% of a core. Any further ones are a flood.
const ordinaryRefusalsPerSecond = 100

// After a refusal for a backlog, its organization can be suspended, and a closed connection counts as abandoned, for these durations.
const maxSuspension, maxAbandonmentDelay = time.Second, 5 * time.Second

// floodPolicy decides which connections of classQuery a shedding.Shedder gets, and which of their requests it refuses.
type floodPolicy struct {
	// shedder is nil unless the server has a listener.
	shedder          *shedding.Shedder
	limiter          *admission.Limiter
	authorizer       *auth.Authorizer
	ordinaryRefusals *rate.Limiter
	// backlogTimes has, by the hash of an organization, the Unix nanoseconds of the last refusal that its backlog has caused.
	backlogTimes    [4096]atomic.Int64
	lastBacklogTime atomic.Int64
	refusalCounter  prometheus.Counter
	// A response is responsePrefix, the request's ID and responseSuffix.
	responsePrefix, responseSuffix []byte
}

func newFloodPolicy(limiter *admission.Limiter, authorizer *auth.Authorizer, metrics *routerMetrics) *floodPolicy {
	body, _ := json.Marshal(buildProblem(limiter.BuildRefusal()).body) // Its fields are constant strings and a number.
	return &floodPolicy{
		limiter: limiter, authorizer: authorizer, ordinaryRefusals: rate.NewLimiter(ordinaryRefusalsPerSecond, ordinaryRefusalsPerSecond),
		refusalCounter: metrics.failures.WithLabelValues(string(classQuery), strconv.Itoa(http.StatusTooManyRequests)),
		responsePrefix: []byte("HTTP/1.1 429 Too Many Requests\r\nCache-Control: no-store\r\nContent-Type: application/problem+json\r\nRetry-After: " +
			retryAfterSeconds + "\r\nContent-Length: " + strconv.Itoa(len(body)+1) + "\r\n" + api.RequestIDHeader + ": "),
		responseSuffix: slices.Concat([]byte("\r\n\r\n"), body, newline),
	}
}

func (p *floodPolicy) getBacklogTime(org string) *atomic.Int64 {
	return &p.backlogTimes[keyspace.HashName(org)%uint64(len(p.backlogTimes))]
}

func getAge(unixNanoseconds *atomic.Int64) time.Duration {
	return time.Since(time.Unix(0, unixNanoseconds.Load())).Abs()
}

// isSuspended reports whether org takes part in a flood that makes new connections wait. Those may carry revocations, or
// the searches of others, so they get the CPU time of its searches.
func (p *floodPolicy) isSuspended(org string) bool {
	return p.shedder != nil && p.shedder.HasWaitingConnections() && getAge(p.getBacklogTime(org)) < maxSuspension
}

// parkIfFlooding follows the response 429 to x.
func (p *floodPolicy) parkIfFlooding(x *exchange, original *http.Request) error {
	socket, hasSocket := original.Context().Value(socketKey{}).(*clientSocket)
	if p.shedder == nil || !hasSocket || x.class != classQuery || x.hasReadFailed || !shedding.IsPlainRequest(original) || p.ordinaryRefusals.Allow() {
		return nil
	}
	// After the context's end, watchForDisconnect may still use the socket.
	if _, err := io.Copy(io.Discard, original.Body); err != nil || original.Context().Err() != nil {
		return err
	}
	return p.shedder.ParkConnection(x.controller, socket.Socket)
}

// refuseRequest is the shedding.RefuseFunc. A request without a valid signature or scope neither learns nor changes an organization's load.
func (p *floodPolicy) refuseRequest(request *http.Request, pending *shedding.PendingCounts) []byte {
	segments, now := splitPath(request.URL), time.Now()
	endpoint, _ := findEndpoint(request.Method, segments)
	x := exchange{request: request}
	if endpoint == nil || endpoint.class != classQuery || x.parseURL(endpoint, segments) != nil {
		return nil
	}
	var err error
	if x.claims, err = p.authorizer.VerifyHeader(request.Header.Get("Authorization"), now); err != nil || authorizeRequest(&x, endpoint.access) != nil {
		return nil
	}
	if p.shedder != nil && p.shedder.HasWaitingConnections() {
		p.limiter.MinimizeRequestLimit()
	}
	isBacklogged := p.limiter.IsBacklogged(x.org, pending.ByOrg[x.org], pending.Total.Load())
	// A client that has closed during a flood has most likely timed out.
	isAbandoned := request.Close && getAge(&p.lastBacklogTime) < maxAbandonmentDelay
	if !isAbandoned && !isBacklogged && !p.isSuspended(x.org) {
		pending.ByOrg[x.org]++
		return nil
	}
	if !isAbandoned && p.ordinaryRefusals.AllowN(now, 1) {
		return nil
	}
	if isBacklogged {
		p.getBacklogTime(x.org).Store(now.UnixNano())
		p.lastBacklogTime.Store(now.UnixNano())
	}
	p.refusalCounter.Inc()
	return slices.Concat(p.responsePrefix, []byte(chooseRequestID(request)), p.responseSuffix)
}

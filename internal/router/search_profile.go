package router

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/router/searcher"
)

// DefaultSlowSearchThreshold is the usual value of Config.SlowSearchThreshold: the promised p99.
const DefaultSlowSearchThreshold = 150 * time.Millisecond

const slowSearchLinesPerSecond, slowSearchLineBurst = 1, 5

// authorizeProfile admits only a token that can read every document and the nodes' addresses. The rounds and times of a search
// depend on documents that its user cannot read: a partition is scored only if some document has the query's terms.
func authorizeProfile(x *exchange) error {
	if x.returnsProfile && authorizeRequest(x, accessClusterAdmin) != nil {
		return apierror.New(apierror.Forbidden, "profile is true, but token %s does not have the role admin for all organizations", x.claims.Id)
	}
	return nil
}

// runTracedSearch is RunSearch for the request of x, which it logs if that is slow. The profile is nil unless x asks for it.
func runTracedSearch(ctx context.Context, s *server, x *exchange, query *pb.SearchRequest) (*pb.SearchResponse, *api.SearchProfile, error) {
	request := &searcher.ClientRequest{IsRepeated: x.request.Header.Get(api.RepeatedHeader) == "true"}
	query.ListsTerms = x.returnsProfile
	reply, err := s.searcher.RunSearch(searcher.WithClientRequest(ctx, request), query)
	isLogged := s.slowSearches.admitLine(time.Since(x.startTime))
	if !isLogged && !x.returnsProfile {
		return reply, nil, err
	}
	profile := request.Trace.BuildProfile(x.startTime, s.routing.GetMap())
	profile.RequestID = x.getRequestID()
	profile.TokenCheckMS = dispatch.ConvertToMilliseconds(x.steps.authorized)
	profile.QueueMS = dispatch.ConvertToMilliseconds(x.steps.admitted - x.steps.authorized)
	profile.UploadMS = dispatch.ConvertToMilliseconds(x.steps.received - x.steps.admitted)
	if isLogged {
		s.slowSearches.writeLine(query.Org, reply.GetGenerationName(), *profile, err)
	}
	if !x.returnsProfile {
		return reply, nil, err
	}
	profile.Statistics = formatStatistics(cmp.Or(query.Statistics, reply.GetStatistics()))
	return reply, profile, err
}

// formatStatistics returns nil unless statistics have noise, and list their terms.
func formatStatistics(statistics *pb.Statistics) *api.ScoringStatistics {
	if !statistics.GetHasNoise() || len(statistics.Terms) != len(statistics.ChunkFrequencies) {
		return nil
	}
	formatted := &api.ScoringStatistics{
		DocumentCount: statistics.DocumentCount, AverageTitleLength: float64(statistics.TitleTokenCount) / float64(statistics.DocumentCount),
		AverageChunkLength: float64(statistics.ChunkTokenCount) / float64(statistics.ChunkCount),
	}
	if statistics.TableId != 0 {
		formatted.TableID = strconv.FormatUint(statistics.TableId, 16)
	}
	for i, term := range statistics.Terms {
		formatted.Terms = append(formatted.Terms, api.TermStatistics{
			Term: strings.ToValidUTF8(string(term), "\uFFFD"), DocumentCount: statistics.ChunkFrequencies[i],
		})
	}
	return formatted
}

// slowSearchLog logs the profiles of slow searches, at a bounded rate.
type slowSearchLog struct {
	logger    *slog.Logger
	threshold time.Duration
	limiter   *rate.Limiter
	// omittedCount counts the slow searches since the last line.
	omittedCount atomic.Int64
}

func newSlowSearchLog(logger *slog.Logger, threshold time.Duration) *slowSearchLog {
	return &slowSearchLog{logger: logger, threshold: threshold, limiter: rate.NewLimiter(slowSearchLinesPerSecond, slowSearchLineBurst)}
}

// admitLine reports whether a search that took duration is to be logged.
func (l *slowSearchLog) admitLine(duration time.Duration) bool {
	if l.threshold == 0 || duration < l.threshold {
		return false
	}
	isAllowed := l.limiter.Allow()
	if !isAllowed {
		l.omittedCount.Add(1)
	}
	return isAllowed
}

// writeLine logs only the code of searchErr, because its detail may quote the request.
func (l *slowSearchLog) writeLine(org, generationName string, profile api.SearchProfile, searchErr error) {
	outcome := "ok"
	if searchErr != nil {
		_, public := classifyError(searchErr)
		outcome = string(public.Code)
	}
	profile.RequestID = fmt.Sprintf("%.128s", profile.RequestID)
	encoded, _ := json.Marshal(profile, encodeOptions) // It has only strings and finite numbers.
	l.logger.Info("slow search", "request_id", profile.RequestID, "org", org, "outcome", outcome, "generation", generationName,
		"omitted_searches", l.omittedCount.Swap(0), "profile", jsontext.Value(encoded))
}

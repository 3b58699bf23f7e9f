package compare

import (
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	sampleCapacity = 1000
	// samplesPerSecond makes the sample of a busy router span 200 s, and not its last moment.
	samplesPerSecond = 5
	// maxSampledBytes bounds the body of a sampled search.
	maxSampledBytes = 4 << 10
	// sampleRetention bounds how long users' words are available.
	sampleRetention = time.Hour
)

// Sample holds some recent queries in memory. It is safe for concurrent use.
type Sample struct {
	limiter *rate.Limiter

	mutex sync.Mutex
	// entries is a ring, in which next is the oldest.
	entries [sampleCapacity]sampleEntry
	next    int
}

type sampleEntry struct {
	query api.ComparedQuery
	time  time.Time
}

// NewSample returns an empty sample, which takes every query until it is full.
func NewSample() *Sample { return &Sample{limiter: rate.NewLimiter(samplesPerSecond, sampleCapacity)} }

// OfferQuery may replace the oldest query with that of body, a valid search that was answered as request.
func (s *Sample) OfferQuery(request *pb.SearchRequest, body []byte, now time.Time) {
	if len(body) > maxSampledBytes || !s.limiter.AllowN(now, 1) {
		return
	}
	var query api.ComparedQuery
	// A body can have escapes of lone surrogates, which become U+FFFD.
	if json.Unmarshal(body, &query, jsontext.AllowInvalidUTF8(true)) != nil {
		return
	}
	// The user may be that of the token, and a blank query with a filter has become the query for all documents.
	if query.Org, query.User = request.Org, request.User; query.Query != request.Query {
		query.Query, query.Syntax = request.Query, ""
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries[s.next], s.next = sampleEntry{query, now}, (s.next+1)%sampleCapacity
}

// RemoveOrg discards the queries of org.
func (s *Sample) RemoveOrg(org string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range s.entries {
		if s.entries[i].query.Org == org {
			s.entries[i] = sampleEntry{}
		}
	}
}

// ListQueries returns the queries of the last hour, newest first.
func (s *Sample) ListQueries(now time.Time) (queries []api.ComparedQuery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range sampleCapacity {
		if entry := &s.entries[(s.next+sampleCapacity-1-i)%sampleCapacity]; now.Sub(entry.time) <= sampleRetention {
			queries = append(queries, entry.query)
		}
	}
	return queries
}

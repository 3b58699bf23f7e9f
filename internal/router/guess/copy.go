package guess

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
)

const (
	// A router parses no query over maxQueryBytes, and follows at most maxPrincipals of one user.
	maxQueryBytes, maxPrincipals = 1 << 10, 512
	// entryOverheadBytes approximates the heap of a membership beyond its names.
	entryOverheadBytes = 64
)

// Copy is that of one organization and generation. It is safe for concurrent use.
type Copy struct {
	generationID uint64
	scheme       *analysis.Scheme
	// table is nil if the organization's searches cannot be guessed.
	table        *pb.StatisticsTable
	environment  parser.Environment
	fetchTime    time.Time
	initialBytes uint32
	isOutdated   atomic.Bool
	peakUtilization

	mutex sync.Mutex
	// groups has those that each principal is directly in, at timestamp.
	groups    map[string][]string
	timestamp uint64
}

// newCopy shares thesauri, which may be nil.
func newCopy(key Key, source *pb.HomeCopy, scheme *analysis.Scheme, thesauri *parser.ThesaurusCache) *Copy {
	c := &Copy{
		generationID: key.GenerationID, scheme: scheme.ResolveOrg(key.Org), table: source.Table, fetchTime: time.Now(),
		environment:  parser.Environment{RecencyTime: source.RecencyTime, Thesauri: thesauri},
		initialBytes: uint32(source.SizeVT() + entryOverheadBytes*(1+len(source.Memberships.GetEntries()))),
		groups:       map[string][]string{}, timestamp: source.Memberships.GetTimestamp(),
	}
	if len(source.Synonyms) > 0 {
		c.environment.Synonyms = &synonym.Value{Encoded: source.Synonyms}
	}
	for _, entry := range source.Memberships.GetEntries() {
		c.groups[entry.Member] = append(c.groups[entry.Member], entry.Group)
	}
	return c
}

func (c *Copy) isExpired() bool { return c.isOutdated.Load() || time.Since(c.fetchTime) > copyLifetime }

// resolveUser returns nil if the user has over maxPrincipals.
func (c *Copy) resolveUser(user string) *pb.Principals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names := []string{"user:" + user, "everyone"}
	for i := 0; i < len(names); i++ {
		for _, group := range c.groups[names[i]] {
			if len(names) > maxPrincipals {
				return nil
			} else if !slices.Contains(names, group) {
				names = append(names, group)
			}
		}
	}
	slices.Sort(names)
	return &pb.Principals{Names: names}
}

// applyChanges takes all changes from c.timestamp, or from an earlier position, up to their own. Each sets a value, so repeating one is harmless.
func (c *Copy) applyChanges(changes *pb.MembershipList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if changes.Timestamp <= c.timestamp {
		return
	}
	c.timestamp = changes.Timestamp
	for _, entry := range changes.Entries {
		groups := slices.DeleteFunc(c.groups[entry.Member], func(group string) bool { return group == entry.Group })
		if !entry.IsRemoved {
			groups = append(groups, entry.Group)
		}
		if c.groups[entry.Member] = groups; len(groups) == 0 {
			delete(c.groups, entry.Member)
		}
	}
}

// Guesser implements coordinator.Guesser for one search.
type Guesser struct {
	*Copy
	partitionCount int
}

// NewGuesser returns the guesser for a search of partitionCount partitions.
func (c *Copy) NewGuesser(partitionCount int) Guesser { return Guesser{c, partitionCount} }

// GuessSearch implements coordinator.Guesser.
func (g Guesser) GuessSearch(query *pb.SearchRequest) (*pb.SearchRequest, *pb.Principals) {
	// A later page has both a generation and statistics.
	if g.table == nil || len(query.Query) > maxQueryBytes || query.After == nil && (query.GenerationId != 0 || query.Statistics != nil) {
		return nil, nil
	}
	if query.After == nil {
		parsed := parser.ParseRequest(g.scheme, query, g.environment)
		query = query.CloneVT()
		query.GenerationId, query.Statistics = g.generationID, search.EncodeTableStatistics(parsed.Plan, g.table, query.ListsTerms)
		query.Statistics.Expansion = parsed.GetExpansion()
	}
	principals := g.resolveUser(query.User)
	if principals == nil || g.prefersThreshold(query, g.partitionCount) {
		return nil, nil
	}
	return query, principals
}

// GetTimestamp implements coordinator.Guesser.
func (g Guesser) GetTimestamp() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.timestamp
}

// RecordHomeAnswer implements coordinator.Guesser. An answer without changes has refused the guess, or cannot keep the copy current.
func (g Guesser) RecordHomeAnswer(answer *pb.SearchResponse) {
	if answer.MembershipChanges != nil {
		g.applyChanges(answer.MembershipChanges)
	} else if g.table != nil {
		g.isOutdated.Store(true)
	}
}

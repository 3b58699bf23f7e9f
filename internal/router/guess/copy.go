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
	// A router parses no query over maxQueryBytes, whose plan can take megabytes, and follows at most maxPrincipals of one user.
	maxQueryBytes, maxPrincipals = 4 << 10, 512
	// entryOverheadBytes approximates the heap of a membership beyond its names.
	entryOverheadBytes = 64
)

// Copy is that of one organization and generation, and implements coordinator.Guesser. It is safe for concurrent use.
type Copy struct {
	generationID uint64
	scheme       *analysis.Scheme
	// table is nil if the organization's searches cannot be guessed.
	table        *pb.StatisticsTable
	environment  parser.Environment
	fetchTime    time.Time
	initialBytes uint32
	isOutdated   atomic.Bool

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

// NeedsFetch reports whether c is nil, or older than copyLifetime.
func (c *Copy) NeedsFetch() bool { return c == nil || time.Since(c.fetchTime) > copyLifetime }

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

// GuessSearch implements coordinator.Guesser.
func (c *Copy) GuessSearch(query *pb.SearchRequest) (_ *pb.SearchRequest, _ *pb.Principals, words []*pb.Correction) {
	// A later page has both a generation and statistics.
	if c.table == nil || len(query.Query) > maxQueryBytes || query.After == nil && (query.GenerationId != 0 || query.Statistics != nil) {
		return nil, nil, nil
	}
	if query.After == nil {
		parsed := parser.ParseRequest(c.scheme, query, c.environment)
		query = query.CloneVT()
		query.GenerationId, query.Statistics = c.generationID, search.EncodeTableStatistics(parsed.Plan, c.table, query.ListsTerms)
		query.Statistics.Expansion, words = parsed.GetExpansion(), parsed.ListCorrectableWords()
	}
	principals := c.resolveUser(query.User)
	if principals == nil {
		return nil, nil, nil
	}
	return query, principals, words
}

// GetTimestamp implements coordinator.Guesser.
func (c *Copy) GetTimestamp() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.timestamp
}

// RecordHomeAnswer implements coordinator.Guesser. An answer without changes has refused the guess, or cannot keep the copy current.
func (c *Copy) RecordHomeAnswer(answer *pb.SearchResponse) {
	if answer.MembershipChanges != nil {
		c.applyChanges(answer.MembershipChanges)
	} else if c.table != nil {
		c.isOutdated.Store(true)
	}
}

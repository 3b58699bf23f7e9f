// Package guess keeps a router's copies of what the home partitions of split organizations decide searches by: the memberships, the synonyms and a
// table of statistics. With a copy, a search asks all partitions at once. The home partition checks every guess, so a copy may be wrong.
package guess

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

const (
	maxCacheBytes = 128 << 20
	// After copyLifetime, a copy is used only until the next fetch has replaced it. It can stay wrong after a recovery.
	copyLifetime = 5 * time.Minute
	// One in searchesPerFetch searches that need a copy fetches it. That spares quiet organizations, and spreads the fetches of all routers after a cutover.
	searchesPerFetch = 16
)

// Key identifies a Copy.
type Key struct {
	Org          string
	GenerationID uint64
}

// FetchFunc returns a copy, and the scheme of its generation.
type FetchFunc func(context.Context) (*pb.HomeCopy, *analysis.Scheme, error)

// Cache holds the copies. The zero value is empty, and it is safe for concurrent use.
type Cache struct {
	create   sync.Once
	copies   *otter.Cache[Key, *Copy]
	thesauri *parser.ThesaurusCache
	// fetching has the keys of the running fetches.
	fetching sync.Map
}

func (c *Cache) getCopies() *otter.Cache[Key, *Copy] {
	c.create.Do(func() {
		c.thesauri = parser.NewThesaurusCache(maxCacheBytes / 2)
		c.copies = otter.Must(&otter.Options[Key, *Copy]{
			MaximumWeight: maxCacheBytes, Weigher: func(_ Key, copied *Copy) uint32 { return copied.initialBytes },
			Executor: func(maintain func()) { maintain() },
		})
	})
	return c.copies
}

// FindCopy returns nil unless c has a current copy.
func (c *Cache) FindCopy(key Key) *Copy {
	copied, isFound := c.getCopies().GetIfPresent(key)
	if isFound && copied.isOutdated.Load() {
		c.copies.Invalidate(key)
		return nil
	}
	return copied
}

// SampleSearch follows a search whose copy NeedsFetch, and may call fetch in the background. fetch must end by itself.
func (c *Cache) SampleSearch(key Key, fetch FetchFunc) {
	if rand.IntN(searchesPerFetch) != 0 {
		return
	} else if _, isRunning := c.fetching.LoadOrStore(key, true); isRunning {
		return
	}
	go func() {
		defer c.fetching.Delete(key)
		if source, scheme, err := fetch(context.Background()); err == nil {
			copies := c.getCopies()
			copies.Set(key, newCopy(key, source, scheme, c.thesauri))
		}
	}()
}

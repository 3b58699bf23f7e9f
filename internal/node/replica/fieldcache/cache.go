// Package fieldcache derives a fieldindex.Index from the catalog for each field that searches use.
//
// Nothing is stored, and a write does no work here. A search moves the index to its own view, by reading the documents
// in which that differs from the view of the previous search. So a field is always exactly as current as a filter.
package fieldcache

import (
	"math"
	"sync"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/engine/fieldindex"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	// Reading a document counts as documentWork plus the bytes of its value. A search first does minStepWork between two checkpoints.
	documentWork, minStepWork = 16, 64 << 10
	// An index is derived again once it has more values than valuesPerOrdinal for each document, plus minValueCount.
	valuesPerOrdinal, minValueCount = 2, 1024
	// weightBytes is the unit of the cache's 32-bit weights, and about the size of an empty index.
	weightBytes = 1 << 10
)

// Cache holds the recently used indexes. It is safe for concurrent use.
type Cache struct {
	entries *otter.Cache[key, *entry]
}

type key struct {
	tableID  uint64
	name     string
	analyzer xxh3.Uint128
}

type entry struct {
	mutex  sync.Mutex
	index  *fieldindex.Index
	blocks []*block
	// weight is the one that the cache knows.
	weight uint32
}

// block says which of catalog.BlockSize documents the index has as they are in the view of the last search.
type block struct {
	validity   catalog.Validity
	isComplete bool
}

// NewCache returns a cache of maxBytes.
func NewCache(maxBytes uint64) *Cache {
	return &Cache{otter.Must(&otter.Options[key, *entry]{
		MaximumWeight: maxBytes / weightBytes,
		Weigher:       func(_ key, e *entry) uint32 { return e.weight },
		Executor:      func(maintain func()) { maintain() },
	})}
}

// NewMatcher returns the matcher of query for the documents of view. checkpoint is called without a lock, and may wait.
func (c *Cache) NewMatcher(query *parser.Query, view *catalog.View, checkpoint func() error) *fieldindex.Matcher {
	// A search keeps its indexes, even if the cache does not.
	sources, analyzer := make(map[string]*source, len(query.Fields)), query.HashAnalyzer()
	return &fieldindex.Matcher{Query: query, Checkpoint: checkpoint, GetSource: func(name string) fieldindex.Source {
		if sources[name] == nil {
			s := &source{cache: c, key: key{view.GetTableID(), name, analyzer}, view: view, checkpoint: checkpoint}
			s.entry, _ = c.entries.ComputeIfAbsent(s.key, func() (*entry, bool) {
				return &entry{index: fieldindex.NewIndex(query.Scheme), weight: 1}, false
			})
			sources[name] = s
		}
		return sources[name]
	}}
}

// source implements fieldindex.Source for one view.
type source struct {
	*entry
	cache      *Cache
	key        key
	view       *catalog.View
	checkpoint func() error
}

func (s *source) GetElements() (elements fieldindex.Elements, _ error) {
	err := s.readAtView(func() (err error) {
		elements, err = s.index.GetElements()
		return err
	})
	return elements, err
}

func (s *source) ListOrdinals(ids []fieldindex.ElementID) (ordinals []search.Ordinal, _ error) {
	err := s.readAtView(func() (err error) {
		ordinals, err = s.index.ListOrdinals(ids)
		return err
	})
	return ordinals, err
}

// readAtView calls read under the lock, once the index equals s.view. Its steps grow, so that it ends even if a search
// of another view undoes each of them.
func (s *source) readAtView(read func() error) error {
	for maxWork := minStepWork; ; maxWork += maxWork / 32 {
		if isFinished, err := s.takeStep(maxWork, read); isFinished || err != nil {
			return err
		} else if err := s.checkpoint(); err != nil {
			return err
		}
	}
}

func (s *source) takeStep(maxWork int, read func() error) (isFinished bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.updateWeightLocked()
	if s.synchronizeLocked(maxWork) {
		return true, read()
	}
	// This divides the analysis among the steps.
	_, err = s.index.GetElements()
	return false, err
}

// synchronizeLocked moves the index toward s.view, and returns false if that takes more than maxWork.
func (s *source) synchronizeLocked(maxWork int) (isFinished bool) {
	ordinalCount := max(int(s.view.GetOrdinalCount()), s.index.GetOrdinalCount())
	for len(s.blocks)*catalog.BlockSize < ordinalCount {
		s.blocks = append(s.blocks, &block{})
	}
	for blockIndex, b := range s.blocks {
		if hasChanged := b.validity.Synchronize(s.view, blockIndex); b.isComplete && !hasChanged {
			continue
		}
		b.isComplete = false
		reader, first := s.view.NewAttributeReader(s.key.name), blockIndex*catalog.BlockSize
		for offset := 0; offset < min(catalog.BlockSize, ordinalCount-first); offset++ {
			if word := &b.validity.Words[offset/64]; *word == math.MaxUint64 {
				offset |= 63
			} else if *word>>(offset%64)&1 == 0 {
				value := reader.GetValue(catalog.Ordinal(first + offset))
				s.index.SetValue(search.Ordinal(first+offset), value)
				*word |= 1 << (offset % 64)
				if maxWork -= documentWork + len(value); maxWork < 0 {
					return false
				}
			}
		}
		b.isComplete = true
	}
	return true
}

// updateWeightLocked tells the cache that the index has grown by an eighth, or discards one that is mostly replaced values.
func (s *source) updateWeightLocked() {
	weight := uint32(1 + len(s.blocks) + s.index.EstimateBytes()/weightBytes)
	isSparse := s.index.CountValues() > minValueCount+valuesPerOrdinal*s.index.GetOrdinalCount()
	if weight <= s.weight+s.weight/8 && !isSparse {
		return
	}
	s.cache.entries.ComputeIfPresent(s.key, func(cached *entry) (*entry, otter.ComputeOp) {
		if cached != s.entry {
			return cached, otter.CancelOp
		} else if isSparse {
			return cached, otter.InvalidateOp
		}
		s.weight = weight
		return cached, otter.WriteOp
	})
}

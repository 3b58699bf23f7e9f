// Package catalog is the in-memory authority on which documents are current and who may read them.
// Generations only propose hits; a catalog view decides them.
package catalog

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// Catalog holds the organizations of one partition replica. It has one writer and many readers.
type Catalog struct {
	dictionary *attribute.Dictionary

	mutex sync.RWMutex
	orgs  map[string]*Org

	sizeMutex sync.Mutex
	size      Size

	payloadBytes atomic.Int64
}

// New returns an empty catalog.
func New() *Catalog { return &Catalog{dictionary: new(attribute.Dictionary), orgs: map[string]*Org{}} }

// Load builds the catalog of a partition.
func Load(reader store.Reader, partition *pb.StoredPartition) (*Catalog, error) {
	return LoadAndVisit(reader, partition, func(store.Document) {})
}

// LoadAndVisit is Load that also passes each document row, in key order, to visit, which must not retain it.
func LoadAndVisit(reader store.Reader, partition *pb.StoredPartition, visit func(store.Document)) (*Catalog, error) {
	c, keys := New(), keyspace.DecodeRange(partition.Range)
	erasures, err := reader.ListErasures(keys)
	if err != nil {
		return nil, err
	}
	for _, erasure := range erasures {
		c.ApplyUpdate(store.Update{ErasedOrg: erasure.Org, Timestamp: keyspace.Timestamp(erasure.Timestamp)})
	}
	applyMembership := func(membership store.Membership) {
		c.ApplyUpdate(store.Update{Membership: membership, Timestamp: keyspace.Timestamp(membership.Timestamp)})
	}
	// Members come first: they get the shortest principal IDs, and the membership table stays dense.
	if err := reader.ScanMemberships(keys, applyMembership); err != nil {
		return nil, err
	}
	if err := c.loadDocuments(reader, keys, visit); err != nil {
		return nil, err
	}
	if err := reader.ScanStatisticsTables(keys, c.setStatisticsTable); err != nil {
		return nil, err
	}
	defer c.prepareGrants()
	return c, reader.ScanTextHints(keys, c.NewTextHintSetter())
}

// GetOrg returns nil if the partition holds no register and no erasure of the organization.
func (c *Catalog) GetOrg(name string) *Org {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.orgs[name]
}

// GetOrgs returns all organizations, in no particular order.
func (c *Catalog) GetOrgs() []*Org {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Collect(maps.Values(c.orgs))
}

// MeasureLargestOrg returns the most text bytes that one organization has.
func (c *Catalog) MeasureLargestOrg() (textBytes int64) {
	for _, org := range c.GetOrgs() {
		org.mutex.Lock()
		textBytes = max(textBytes, org.size.TextBytes)
		org.mutex.Unlock()
	}
	return textBytes
}

// GetView returns the current state of an organization, which is empty for an unknown one.
func (c *Catalog) GetView(name string) *View {
	if org := c.GetOrg(name); org != nil {
		return org.GetView()
	}
	return emptyView
}

// GetSize returns the number of live documents and their text bytes.
func (c *Catalog) GetSize() Size {
	c.sizeMutex.Lock()
	defer c.sizeMutex.Unlock()
	return c.size
}

// GetPayloadBytes returns the sum of View.PayloadBytes over all organizations.
func (c *Catalog) GetPayloadBytes() int64 { return c.payloadBytes.Load() }

func (c *Catalog) addSize(added Size) {
	c.sizeMutex.Lock()
	defer c.sizeMutex.Unlock()
	c.size.Add(added)
}

func (c *Catalog) getOrCreateOrg(name string) *Org {
	if org := c.GetOrg(name); org != nil {
		return org
	}
	org := newOrg(strings.Clone(name), c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.orgs[org.Name] = org
	return org
}

// ApplyUpdate mirrors one change of the store, and retains none of its memory. It returns the organization if a text changed.
func (c *Catalog) ApplyUpdate(update store.Update) (changedText *Org) {
	if update.ErasedOrg != "" {
		// The organization stays, empty, so that its subscribers remove its documents from their indexes.
		org := c.getOrCreateOrg(update.ErasedOrg)
		c.addSize(org.eraseRegisters(update.Timestamp))
		return org
	}
	if update.Statistics.Table != nil {
		c.setStatisticsTable(update.Statistics)
		return nil
	}
	if update.Membership.StoredMembership != nil {
		c.getOrCreateOrg(update.Membership.Org).setMembership(update.Membership)
		return nil
	}
	org := c.getOrCreateOrg(update.Document.Org)
	added, hasNewText := org.setDocument(update)
	c.addSize(added)
	if hasNewText {
		return org
	}
	return nil
}

// Size counts live documents.
type Size struct {
	DocumentCount int64
	TextBytes     int64
}

// Add adds other to s.
func (s *Size) Add(other Size) {
	s.DocumentCount += other.DocumentCount
	s.TextBytes += other.TextBytes
}

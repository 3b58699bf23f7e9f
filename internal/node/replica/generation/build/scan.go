// Package build obtains the segment files of a new index. It cuts the documents into units, which the replicas of a partition
// claim from their leader, index once in worker processes, and copy from each other. It only saves time: the Target decides which
// documents of a file count, and indexes whatever is missing afterwards.
package build

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// File is a verified segment file of the Target.
type File interface {
	GetSize() int
	GetEntries() []segment.Entry
}

// Org is one organization in the Target.
type Org interface {
	GetCatalog() *catalog.Org
	// GetDocuments returns the current documents that the Target must index.
	GetDocuments() *catalog.View
	// IsMissing reports whether the Target lacks the text of entry.
	IsMissing(ordinal catalog.Ordinal, entry catalog.Entry) bool
	// FindFile returns the file that has a document, or nil.
	FindFile(ordinal catalog.Ordinal) File
}

// Target is the index that a Scan fills. AttachFile or DiscardFile must follow each file from BuildFile or ReceiveFile.
type Target interface {
	GetScheme() []byte
	LocateTexts(texts []store.HintedText) (*pb.TextList, error)
	// BuildFile waits for a worker with priority, and passes that worker's time to onBuilt.
	BuildFile(ctx context.Context, priority builder.Priority, texts *pb.TextList, orgs []*pb.OrgTexts, onBuilt func(time.Duration)) (File, error)
	ReceiveFile(input io.Reader) (File, error)
	AttachFile(file File) error
	DiscardFile(file File)
	// ClaimSpace reserves disk space. After an error, mustWait means that the unit is retried, and not left to the Target.
	ClaimSpace(byteCount int64) (release func(), mustWait bool, err error)

	// SubmitClaim queues run behind the earlier claims of this scan. It is held back while IsBlocked.
	SubmitClaim(cost int64, run func())
	IsBlocked() bool
	// IsReady reports whether a ready generation uses the index.
	IsReady() bool
	// StartGoroutine starts run, for which the closing Target waits.
	StartGoroutine(run func())
}

// Config describes one index of one partition replica.
type Config struct {
	// Context ends when the Target is closed.
	Context        context.Context
	Partition      keyspace.PartitionID
	GenerationID   uint64
	GenerationUUID []byte
	Peers          Peers
	Target         Target
	Capacity       *Capacity
	Logger         *slog.Logger
}

// Scan runs passes, and offers the units of the first one to the partition's other replicas.
type Scan struct {
	Config
	// IsInUse is set by each request of another replica.
	IsInUse atomic.Bool

	mutex sync.Mutex
	units map[UnitID]*unit
	// orgUnits holds those of units that have documents of an organization.
	orgUnits map[Org][]*unit
	// builders is who builds each unit, as far as this replica knows. The leader's decides.
	builders map[UnitID]NodeID
}

// NewScan returns a scan without units.
func NewScan(config Config) *Scan { return &Scan{Config: config, builders: map[UnitID]NodeID{}} }

// unit is the work of one segment file.
type unit struct {
	id    UnitID
	parts []unitPart
	bytes int64
	// isShared means that the partition's other replicas plan the same unit.
	isShared bool
	// mayBeIndexed means that files from before the scan may hold the unit's documents.
	mayBeIndexed                         bool
	isBuiltHere, isDelegated, isAttached atomic.Bool
	// receivingCount is the number of copies of the file that are arriving or complete.
	receivingCount atomic.Int32
	sends          unitSends
	// delegatedParts is parts while another node may ask for their texts.
	delegatedParts atomic.Pointer[[]unitPart]

	// file is valid once obtained is closed. It is nil if the unit was skipped or has failed.
	file File
	// started is closed once the unit has a builder, and finished once the Target has its file.
	started, obtained, finished chan struct{}
}

func newUnit(id UnitID) *unit {
	return &unit{id: id, started: make(chan struct{}), obtained: make(chan struct{}), finished: make(chan struct{})}
}

// Pass is a list of units, the largest first. The zero value is empty.
type Pass struct{ units []*unit }

// PlanPass distributes the documents of orgs among ids. Without ids, it chooses the units itself.
func (s *Scan) PlanPass(orgs []PlannedOrg, ids []UnitID) *Pass {
	if len(ids) == 0 {
		ids = planUnits(orgs, s.Capacity.MinUnitBytes)
	}
	return &Pass{fillUnits(ids, orgs)}
}

// GetBytes returns the cost of all units.
func (p *Pass) GetBytes() int64 { return sumBytes(p.units) }

// GetBuiltBytes returns the cost of the units that this replica has indexed itself.
func (p *Pass) GetBuiltBytes() int64 {
	return sumBytes(slices.DeleteFunc(slices.Clone(p.units), func(u *unit) bool { return !u.isBuiltHere.Load() }))
}

// GetDelegatedBytes returns the cost of the units that this replica has given to nodes without a replica.
func (p *Pass) GetDelegatedBytes() int64 {
	return sumBytes(slices.DeleteFunc(slices.Clone(p.units), func(u *unit) bool { return !u.isDelegated.Load() }))
}

func sumBytes(units []*unit) (count int64) {
	for _, summed := range units {
		count += summed.bytes
	}
	return count
}

// IndexingToCopyCostRatio is the CPU time of indexing a text over that of copying its index.
const IndexingToCopyCostRatio = 5

// MissingTexts is what an index lacks of one organization.
type MissingTexts struct {
	// Timestamps are ascending.
	Timestamps []keyspace.Timestamp
	// IsCheaperToCopy means that copying all of the organization costs less than indexing these texts.
	IsCheaperToCopy bool
}

// ListMissingTexts returns the texts of the pass that the index lacks, by organization.
func (p *Pass) ListMissingTexts() map[string]MissingTexts {
	missingBytes, timestamps := map[Org]int64{}, map[Org][]keyspace.Timestamp{}
	for _, planned := range p.units {
		for _, part := range planned.parts {
			for entry := range part.listMissingEntries {
				missingBytes[part.org] += GetCost(entry)
				timestamps[part.org] = append(timestamps[part.org], entry.TextTimestamp)
			}
		}
	}
	missing := map[string]MissingTexts{}
	for o, count := range missingBytes {
		slices.Sort(timestamps[o])
		missing[o.GetCatalog().Name] = MissingTexts{timestamps[o], count*IndexingToCopyCostRatio > o.GetCatalog().GetView().Size.TextBytes}
	}
	return missing
}

// PublishUnits offers the units of pass to the other replicas. mayBeIndexed means that earlier files may hold their documents.
func (s *Scan) PublishUnits(pass *Pass, mayBeIndexed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.units, s.orgUnits = map[UnitID]*unit{}, map[Org][]*unit{}
	for _, shared := range pass.units {
		shared.isShared, shared.mayBeIndexed, s.units[shared.id] = true, mayBeIndexed, shared
		for _, part := range shared.parts {
			s.orgUnits[part.org] = append(s.orgUnits[part.org], shared)
		}
	}
}

// HasAttachedUnits reports whether published units hold documents of org, and the Target has been given the file of each.
func (s *Scan) HasAttachedUnits(org Org) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.orgUnits[org]) > 0 && !slices.ContainsFunc(s.orgUnits[org], func(u *unit) bool { return !u.isAttached.Load() })
}

// RunPass returns the cost of pass, once each unit is built, copied or given up. Once each has a builder, the workers may have
// nothing to do. It then calls onStarted, unless that is nil, with the documents of the unfinished units.
func (s *Scan) RunPass(pass *Pass, onStarted func(pending map[Org]*roaring.Bitmap)) int64 {
	s.Capacity.recordBuild(0, 0) // Idle workers were not starved.
	defer s.Capacity.progress.startPass(pass.GetBytes())()
	parts := make([][]unitPart, len(pass.units))
	for i, cost := range computeUnitCosts(pass.units) {
		parts[i] = pass.units[i].parts
		s.submitUnit(pass.units[i], cost)
	}
	if s.waitForUnits(pass, func(u *unit) chan struct{} { return u.started }); onStarted != nil {
		onStarted(listPendingDocuments(pass.units, parts))
	}
	s.waitForUnits(pass, func(u *unit) chan struct{} { return u.finished })
	return pass.GetBytes()
}

func (s *Scan) waitForUnits(pass *Pass, getEvent func(*unit) chan struct{}) {
	for _, awaited := range pass.units {
		select {
		case <-getEvent(awaited):
		case <-s.Context.Done():
		}
	}
}

// listPendingDocuments takes the parts of each of units, which a unit drops before it has finished.
func listPendingDocuments(units []*unit, parts [][]unitPart) map[Org]*roaring.Bitmap {
	pending := map[Org]*roaring.Bitmap{}
	for i, listed := range units {
		select {
		case <-listed.finished:
			continue
		default:
		}
		for _, part := range parts[i] {
			if pending[part.org] == nil {
				pending[part.org] = roaring.New()
			}
			for _, ordinal := range part.ordinals {
				pending[part.org].Add(uint32(ordinal))
			}
		}
	}
	return pending
}

// CountUnits returns the number of published units that this replica has indexed itself, of those with a file, and of all.
func (s *Scan) CountUnits() (builtCount, obtainedCount, unitCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, planned := range s.units {
		if planned.isBuiltHere.Load() {
			builtCount++
		}
		if planned.hasFile() {
			obtainedCount++
		}
	}
	return builtCount, obtainedCount, len(s.units)
}

// ReleaseUnits ends the offer of PublishUnits.
func (s *Scan) ReleaseUnits() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.units, s.orgUnits = nil, nil
	clear(s.builders)
}

package generation

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// NodeID identifies a node.
type NodeID = build.NodeID

// Peers is a partition's replicas, as one of them sees them.
type Peers = build.Peers

// GetScan returns the part of ix that answers other replicas' questions about units.
func (ix *Index) GetScan() *build.Scan { return ix.bulk.Scan }

// buildTarget implements build.Target.
type buildTarget struct{ ix *Index }

func (t buildTarget) GetScheme() []byte { return t.ix.GetSettings().Scheme }

func (t buildTarget) LocateTexts(hinted []store.HintedText) (*pb.TextList, error) {
	texts, err := t.ix.indexer.Store.ListTexts(hinted)
	if err == nil {
		texts.IsPaging = t.ix.indexer.Pressure.IsPaging()
	}
	return texts, err
}

func (t buildTarget) BuildFile(ctx context.Context, priority builder.Priority, texts *pb.TextList, orgs []*pb.OrgTexts,
	onBuilt func(time.Duration),
) (build.File, error) {
	ix, class := t.ix, overdueClass
	if priority == builder.IdlePriority {
		class = unitClass
	}
	return convertFile(ix.files.createFile(func(path string) (err error) {
		buildFile := func(worker *builder.Worker) error {
			return worker.BuildFile(ctx, ix.GetSettings().Scheme, path, texts, orgs)
		}
		if err := ix.indexer.scheduler.runJob(ctx, job{class: class, run: func() {
			start := time.Now()
			if err = ix.runWorker(priority, buildFile); err == nil {
				onBuilt(time.Since(start))
			}
		}}); err != nil {
			return err
		}
		return err
	}))
}

func (t buildTarget) ReceiveFile(input io.Reader) (build.File, error) {
	return convertFile(t.ix.files.writeFile(func(output io.Writer) error { return copyFile(output, input) }))
}

// convertFile returns a nil interface for a nil file.
func convertFile(file *storedFile, err error) (build.File, error) {
	if file == nil {
		return nil, err
	}
	return file, err
}

func (t buildTarget) AttachFile(file build.File) error {
	return t.ix.adoptScannedFile(file.(*storedFile))
}

func (t buildTarget) DiscardFile(file build.File) { t.ix.files.discardFile(file.(*storedFile)) }

func (t buildTarget) ClaimSpace(byteCount int64) (release func(), mustWait bool, err error) {
	space, isBuild := t.ix.indexer.space, t.ix.bulk.isBuild.Load()
	err = space.ClaimSpace(byteCount, func(after diskspace.Usage) bool {
		// The claims of a build end at its limit, so that they leave space for the segments of other generations.
		before := after
		before.AvailableBytes += uint64(byteCount)
		return after.AllowsEdits() && (!isBuild || before.GetBuildBytes() > 0)
	})
	return func() { space.ReleaseSpace(byteCount) }, err != nil && isBuild, err
}

func (t buildTarget) SubmitClaim(cost int64, run func()) {
	t.ix.submitJob(job{claimClass, t.ix.files.directory, cost, run})
}

func (t buildTarget) IsBlocked() bool { return t.ix.isBlocked(claimClass) }

func (t buildTarget) IsReady() bool { return t.ix.GetSettings().Ready }

func (t buildTarget) StartGoroutine(run func()) { t.ix.running.Go(run) }

// GetEntries implements build.File.
func (f *storedFile) GetEntries() []segment.Entry { return f.entries }

// GetCatalog implements build.Org.
func (o *orgIndex) GetCatalog() *catalog.Org { return o.org }

// GetDocuments implements build.Org.
func (o *orgIndex) GetDocuments() *catalog.View { return o.getDocumentsInScope() }

// IsMissing implements build.Org.
func (o *orgIndex) IsMissing(ordinal catalog.Ordinal, entry catalog.Entry) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isMissingLocked(ordinal, entry.TextTimestamp)
}

// FindFile implements build.Org.
func (o *orgIndex) FindFile(ordinal catalog.Ordinal) build.File {
	files := o.owner.files
	o.mutex.Lock()
	defer o.mutex.Unlock()
	files.mutex.Lock()
	defer files.mutex.Unlock()
	file, _ := convertFile(files.files[o.index.GetFile(search.Ordinal(ordinal))], nil)
	return file
}

// listMissingDocuments omits pending, which may be nil. It may be called only before the first round.
func (o *orgIndex) listMissingDocuments(pending *roaring.Bitmap) build.PlannedOrg {
	o.mutex.Lock()
	view, missing := o.takeMissingLocked()
	o.mutex.Unlock()
	if pending != nil {
		missing = slices.DeleteFunc(missing, func(ordinal catalog.Ordinal) bool { return pending.Contains(uint32(ordinal)) })
	}
	return build.ListOrdinals(o, view, missing)
}

// Package composite assembles the generations of a replica from its indexes, which are the objects of package generation.
package composite

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/sharing"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

// Generation is a generation as one configuration describes it. It is immutable.
type Generation struct {
	// Indexes has an entry for each of layout.Uses.
	Indexes []*generation.Index

	key      generation.Key
	settings generation.Settings
	layout   sharing.Layout
	// scopes has the organizations for which the generation uses each index.
	scopes []sharing.Scope
	// isFirstUser says for each index whether no older generation has it.
	isFirstUser []bool
	documents   *catalog.Catalog
	// initialSize is that of documents when the configuration was applied.
	initialSize catalog.Size
}

// Generations has all generations of a configuration.
type Generations map[generation.ID]*Generation

// ComposeGenerations requires that x has the indexes of configuration.
func (x Indexes) ComposeGenerations(configuration *pb.Configuration, documents *catalog.Catalog) (Generations, error) {
	generations, isUsed := Generations{}, map[generation.Key]bool{}
	for _, description := range configuration.Generations {
		layout, err := sharing.ParseLayout(description)
		if err != nil {
			return nil, err
		}
		g := &Generation{
			settings: generation.Settings{Generation: description, IsActive: description.Id == configuration.Route.GetActiveGenerationId()},
			key:      generation.GetKey(description), layout: layout, documents: documents, initialSize: documents.GetSize(),
		}
		for i, use := range layout.Uses {
			key := getIndexKey(use)
			g.Indexes, g.isFirstUser = append(g.Indexes, x[key]), append(g.isFirstUser, !isUsed[key])
			g.scopes, isUsed[key] = append(g.scopes, layout.GetScope(i)), true
		}
		generations[generation.ID(description.Id)] = g
	}
	return generations, nil
}

// GetSettings returns those of the generation, which differ from those of a shared index.
func (g *Generation) GetSettings() generation.Settings { return g.settings }

// GetKey identifies the generation.
func (g *Generation) GetKey() generation.Key { return g.key }

// GetScheme returns the analyzer, chunker and scorer of org.
func (g *Generation) GetScheme(org string) *analysis.Scheme { return g.layout.Scheme.ResolveOrg(org) }

// GetIndex returns the index that answers for org.
func (g *Generation) GetIndex(org string) *generation.Index {
	return g.Indexes[g.layout.FindUse(org)]
}

// NeedsAudit reports whether one of the indexes does.
func (g *Generation) NeedsAudit() bool {
	return slices.ContainsFunc(g.Indexes, (*generation.Index).NeedsAudit)
}

// GetBacklog returns the oldest text change that one of the indexes lacks, among the organizations for which g uses it.
func (g *Generation) GetBacklog() (backlog catalog.Backlog) {
	for i, index := range g.Indexes {
		backlog = backlog.Merge(index.GetBacklog(g.scopes[i]))
	}
	return backlog
}

// GetStatus combines the progress and the lag of the indexes. The files of a shared one count for its oldest generation.
func (g *Generation) GetStatus() *pb.GenerationStatus {
	if len(g.settings.Indexes) == 0 {
		return g.Indexes[0].GetStatus()
	}
	// Until the build has ended on all partitions, an edit must not look like progress.
	size := g.initialSize
	if g.settings.Ready || g.settings.Paused {
		size = g.documents.GetSize()
	}
	sum := &pb.GenerationStatus{GenerationId: g.settings.Id, Built: true, DocumentsTotal: uint64(size.DocumentCount), BytesTotal: uint64(size.TextBytes)}
	sum.DocumentsDone, sum.BytesDone, sum.BytesShared = sum.DocumentsTotal, sum.BytesTotal, sum.BytesTotal
	isSharing := false
	for i, index := range g.Indexes {
		status := index.GetStatusForScope(g.scopes[i])
		sum.Built, sum.IsReplaying = sum.Built && status.Built, sum.IsReplaying || status.IsReplaying
		sum.LagSeconds, sum.SegmentDocumentCount = max(sum.LagSeconds, status.LagSeconds), max(sum.SegmentDocumentCount, status.SegmentDocumentCount)
		sum.DocumentsDone -= min(sum.DocumentsDone, status.DocumentsTotal-status.DocumentsDone)
		sum.BytesDone -= min(sum.BytesDone, status.BytesTotal-status.BytesDone)
		if isSharing = isSharing || !g.isFirstUser[i]; g.isFirstUser[i] {
			sum.DiskBytes += status.DiskBytes
			sum.BytesShared -= min(sum.BytesShared, status.BytesTotal)
		}
	}
	if !isSharing {
		sum.BytesShared = 0
	}
	return sum
}

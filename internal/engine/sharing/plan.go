package sharing

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// An organization whose override has been removed can keep an index of its own. These limits bound what accumulates that way.
const (
	maxIndexCount  = 2 * analysis.MaxOverrideCount
	maxListedBytes = 128 << 10
)

// planner assigns the organizations of one new generation.
type planner struct {
	generation *pb.Generation
	scheme     *analysis.Scheme
	// sources are the generations whose indexes may be shared, the preferred one first.
	sources    []Layout
	analyses   map[*analysis.Scheme]string
	newIndexes map[string]*pb.IndexUse
	// onlySharedIndex, unless nil, is that of otherOrgs. The organizations outside it are then indexed again, which joins their indexes.
	onlySharedIndex *pb.IndexUse
}

// PlanIndexes sets the indexes of a new generation, which needs its ID and UUID. Each organization keeps its index in a ready
// generation of configuration that analyzes it alike, except after a change from BM25 to TF-IDF.
// The others get one new index for each analysis. configuration may be nil.
func PlanIndexes(generation *pb.Generation, configuration *pb.Configuration) error {
	planned, err := ParseLayout(generation)
	if err != nil {
		return err
	}
	p := planner{generation: generation, scheme: planned.Scheme, analyses: map[*analysis.Scheme]string{}, newIndexes: map[string]*pb.IndexUse{}}
	orgs := []string{otherOrgs}
	for _, override := range p.scheme.Overrides {
		orgs = append(orgs, override.Orgs...)
	}
	for _, existing := range configuration.GetGenerations() {
		if !existing.Ready {
			continue
		}
		source, err := ParseLayout(existing)
		if err != nil {
			return err
		}
		if orgs = append(orgs, source.GetScope(0).orgs...); existing.Id == configuration.Route.GetActiveGenerationId() {
			p.sources = slices.Insert(p.sources, 0, source)
		} else {
			p.sources = append(p.sources, source)
		}
	}
	slices.Sort(orgs)
	orgs = slices.Compact(orgs)
	uses, listedBytes := p.assignOrgs(orgs)
	if len(uses) > maxIndexCount {
		p.onlySharedIndex = uses[0]
		uses, listedBytes = p.assignOrgs(orgs)
	}
	if listedBytes > maxListedBytes {
		return fmt.Errorf("sharing would give the generation %d bytes of organization names, the limit is %d: set full", listedBytes, maxListedBytes)
	}
	if len(uses) > 1 || uses[0].Id != generation.Id {
		generation.Indexes = uses
	}
	return nil
}

// assignOrgs takes sorted names that start with otherOrgs.
func (p *planner) assignOrgs(orgs []string) (uses []*pb.IndexUse, listedBytes int) {
	for _, org := range orgs {
		chosen := p.chooseIndex(org)
		position := slices.IndexFunc(uses, func(use *pb.IndexUse) bool { return IsSameIndex(use, chosen) })
		if position < 0 {
			position, uses = len(uses), append(uses, &pb.IndexUse{Id: chosen.Id, Uuid: chosen.Uuid})
		}
		if position > 0 {
			uses[position].Orgs, listedBytes = append(uses[position].Orgs, org), listedBytes+len(org)
		}
	}
	return uses, listedBytes
}

// IsSameIndex ignores the organizations of a and b.
func IsSameIndex(a, b *pb.IndexUse) bool { return a.Id == b.Id && bytes.Equal(a.Uuid, b.Uuid) }

func (p *planner) chooseIndex(org string) *pb.IndexUse {
	scheme := p.scheme.ResolveOrg(org)
	required := p.getAnalysis(scheme)
	for _, source := range p.sources {
		use, sourceScheme := source.Uses[source.FindUse(org)], source.Scheme.ResolveOrg(org)
		// The impacts of BM25 bound no score of TF-IDF, and rewriting them on each replica costs as much as indexing once.
		hasBounds := scheme.Scorer.Type != analysis.ScorerTFIDF || sourceScheme.Scorer.Type == analysis.ScorerTFIDF
		if p.getAnalysis(sourceScheme) == required && hasBounds && (p.onlySharedIndex == nil || IsSameIndex(use, p.onlySharedIndex)) {
			return use
		}
	}
	if p.newIndexes[required] == nil {
		uuid := bytes.Clone(p.generation.Uuid)
		uuid[0] += byte(len(p.newIndexes))
		p.newIndexes[required] = &pb.IndexUse{Id: p.generation.Id, Uuid: uuid}
	}
	return p.newIndexes[required]
}

func (p *planner) getAnalysis(scheme *analysis.Scheme) string {
	if p.analyses[scheme] == "" {
		p.analyses[scheme] = string(scheme.EncodeAnalysis())
	}
	return p.analyses[scheme]
}

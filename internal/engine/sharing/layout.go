// Package sharing decides which indexes the generations consist of. It does no I/O.
//
// An index has one analyzer and chunker, and a scope of organizations. A generation assigns each organization to one
// index, which other generations may use too. journal/shared-indexes.md has the reasons.
package sharing

import (
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// otherOrgs is no valid name, so it stands for the organizations that no list has.
const otherOrgs = ""

// Layout is a generation's scheme and indexes.
type Layout struct {
	Scheme *analysis.Scheme
	// Uses starts with the index of the organizations that no other entry lists.
	Uses []*pb.IndexUse
}

// ListUses returns Layout.Uses.
func ListUses(generation *pb.Generation) []*pb.IndexUse {
	if len(generation.Indexes) == 0 {
		return []*pb.IndexUse{{Id: generation.Id, Uuid: generation.Uuid}}
	}
	return generation.Indexes
}

// ParseLayout fails if the scheme is invalid.
func ParseLayout(generation *pb.Generation) (Layout, error) {
	scheme, err := analysis.ParseScheme(generation.Scheme)
	if err != nil {
		return Layout{}, fmt.Errorf("generation %q: %w", generation.Name, err)
	}
	return Layout{scheme, ListUses(generation)}, nil
}

// FindUse returns the position in Uses of the index that has org.
func (l Layout) FindUse(org string) int {
	return max(0, slices.IndexFunc(l.Uses, func(use *pb.IndexUse) bool { return containsName(use.Orgs, org) }))
}

// GetScope returns the organizations for which FindUse returns position.
func (l Layout) GetScope(position int) Scope {
	if position > 0 {
		return Scope{isList: true, orgs: l.Uses[position].Orgs}
	}
	var listed []string
	for _, use := range l.Uses {
		listed = append(listed, use.Orgs...)
	}
	slices.Sort(listed)
	return Scope{orgs: listed}
}

// EncodeIndexScheme returns the scheme with which the index at position in Uses is built. Its scorer affects only the speed of searches.
func (l Layout) EncodeIndexScheme(position int) []byte {
	scheme := *l.Scheme
	if position > 0 {
		scheme = *scheme.ResolveOrg(l.Uses[position].Orgs[0])
	}
	scheme.Overrides = nil
	return scheme.EncodeJSON()
}

// AssumeIndexBytes returns the size of an index of textBytes for which there is no sample.
func AssumeIndexBytes(textBytes uint64) uint64 { return textBytes / 2 }

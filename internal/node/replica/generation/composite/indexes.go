package composite

import (
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/sharing"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

// Indexes has each open index of a replica once, however many generations use it.
type Indexes map[generation.Key]*generation.Index

func getIndexKey(use *pb.IndexUse) generation.Key {
	return generation.Key{ID: generation.ID(use.Id), UUID: string(use.Uuid)}
}

// IsIndexUsed reports whether a generation of configuration uses the index with key.
func IsIndexUsed(configuration *pb.Configuration, key generation.Key) bool {
	return slices.ContainsFunc(configuration.Generations, func(description *pb.Generation) bool { return usesIndex(description, key) })
}

// ListReadyIndexes returns the indexes that the ready generations of configuration use.
func ListReadyIndexes(configuration *pb.Configuration) (keys []generation.Key) {
	for _, description := range configuration.GetGenerations() {
		for _, use := range sharing.ListUses(description) {
			if description.Ready && !slices.Contains(keys, getIndexKey(use)) {
				keys = append(keys, getIndexKey(use))
			}
		}
	}
	return keys
}

// IsIndexActive reports whether the active generation of configuration uses the index with key.
func IsIndexActive(configuration *pb.Configuration, key generation.Key) bool {
	return slices.ContainsFunc(configuration.Generations, func(description *pb.Generation) bool {
		return description.Id == configuration.Route.GetActiveGenerationId() && usesIndex(description, key)
	})
}

func usesIndex(description *pb.Generation, key generation.Key) bool {
	return slices.ContainsFunc(sharing.ListUses(description), func(use *pb.IndexUse) bool { return getIndexKey(use) == key })
}

// describeIndexes returns settings that satisfy every generation that uses an index.
func describeIndexes(configuration *pb.Configuration) (map[generation.Key]generation.Settings, error) {
	described := map[generation.Key]generation.Settings{}
	for _, description := range configuration.Generations {
		layout, err := sharing.ParseLayout(description)
		if err != nil {
			return nil, err
		}
		for i, use := range layout.Uses {
			scope := layout.GetScope(i)
			settings, found := described[getIndexKey(use)]
			if !found {
				settings = generation.Settings{Scope: scope, Generation: &pb.Generation{
					Id: use.Id, Uuid: use.Uuid, Name: description.Name, Scheme: layout.EncodeIndexScheme(i), SnapshotTimestamp: description.SnapshotTimestamp, Paused: true,
				}}
			}
			settings.Scope = settings.Scope.Union(scope)
			if description.Ready && settings.Ready {
				settings.ReadyScope = settings.ReadyScope.Union(scope)
			} else if description.Ready {
				settings.ReadyScope = scope
			}
			settings.Paused, settings.Ready = settings.Paused && description.Paused, settings.Ready || description.Ready
			settings.IsActive = settings.IsActive || description.Id == configuration.Route.GetActiveGenerationId()
			settings.RequiredTimestamp = max(settings.RequiredTimestamp, description.RequiredTimestamp)
			settings.AuditTimestamp = max(settings.AuditTimestamp, description.AuditTimestamp)
			described[getIndexKey(use)] = settings
		}
	}
	return described, nil
}

// ApplyConfiguration returns the indexes of configuration, and does not modify the map x. The caller closes the unused ones.
func (x Indexes) ApplyConfiguration(configuration *pb.Configuration, openIndex func(generation.Settings) (*generation.Index, error),
) (next Indexes, unused []*generation.Index, err error) {
	described, err := describeIndexes(configuration)
	if err != nil {
		return nil, nil, err
	}
	next, remaining := Indexes{}, maps.Clone(x)
	for key, settings := range described {
		index := x[key]
		delete(remaining, key)
		if index != nil && index.GetSettings().Scope.ContainsScope(settings.Scope) {
			index.SetSettings(settings)
			next[key] = index
			continue
		}
		if index != nil {
			// Only a recovery that brings back a dropped generation extends a scope. The scan then finds what is missing.
			index.Close()
			index.ReleaseFiles()
		}
		if next[key], err = openIndex(settings); err != nil {
			return nil, nil, err
		}
	}
	return next, slices.Collect(maps.Values(remaining)), nil
}

package analysis

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/identifier"
)

const (
	maxBoost        = 100
	maxHalfLifeDays = 36_500
)

// Boosts are the options of a scorer that weigh a whole document. They apply at query time, and 0 turns one off.
type Boosts struct {
	ExactWordBoost float64
	AdjacencyBoost float64
	Recency        Recency
}

// Recency prefers the documents in which an attribute has a later time.
type Recency struct {
	Attribute    string
	HalfLifeDays float64
	Boost        float64
}

// boostsJSON is the wire form of Boosts.
type boostsJSON struct {
	ExactWordBoost float64      `json:"exact_word_boost,omitzero"`
	AdjacencyBoost float64      `json:"adjacency_boost,omitzero"`
	Recency        *recencyJSON `json:"recency,omitzero"`
}

type recencyJSON struct {
	Attribute    string   `json:"attribute"`
	HalfLifeDays *float64 `json:"half_life_days"`
	Boost        *float64 `json:"boost"`
}

func formatBoosts(boosts Boosts) boostsJSON {
	wire := boostsJSON{ExactWordBoost: boosts.ExactWordBoost, AdjacencyBoost: boosts.AdjacencyBoost}
	if recency := boosts.Recency; recency.Attribute != "" {
		wire.Recency = &recencyJSON{recency.Attribute, &recency.HalfLifeDays, &recency.Boost}
	}
	return wire
}

func parseBoosts(wire boostsJSON) (Boosts, error) {
	// The calls to max turn negative zero into zero.
	boosts := Boosts{ExactWordBoost: max(wire.ExactWordBoost, 0), AdjacencyBoost: max(wire.AdjacencyBoost, 0)}
	err := cmp.Or(checkRange("scorer.exact_word_boost", wire.ExactWordBoost, 0, maxBoost), checkRange("scorer.adjacency_boost", wire.AdjacencyBoost, 0, maxBoost))
	if wire.Recency == nil {
		return boosts, err
	}
	boost := getOrDefault(wire.Recency.Boost, 0.25)
	boosts.Recency = Recency{wire.Recency.Attribute, getOrDefault(wire.Recency.HalfLifeDays, 90), max(boost, 0)}
	return boosts, cmp.Or(err, identifier.Validate("scheme.scorer.recency.attribute", wire.Recency.Attribute),
		checkRange("scorer.recency.half_life_days", boosts.Recency.HalfLifeDays, 1, maxHalfLifeDays), checkRange("scorer.recency.boost", boost, 0, maxBoost))
}

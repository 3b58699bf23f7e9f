package coordinator

import (
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// Memory is what a router knows from earlier searches. It only saves rounds. The zero value is empty, and it is safe for concurrent use.
type Memory struct {
	mutex      sync.Mutex
	partitions map[keyspace.PartitionID]*partitionMemory
}

type partitionMemory struct {
	tokens replicaTokens
	// tableGenerationIDs has the last generations in which the split organization with this home partition had a table of statistics.
	tableGenerationIDs [3]uint64
}

// replicaTokens holds the highest confirmed position from each recently used replica of a partition, most recent first.
type replicaTokens [8]replicaToken

// replicaToken is valid only for answers with the same catalogID, because a forced recovery can reuse positions.
type replicaToken struct{ catalogID, timestamp uint64 }

// getTimestamp returns 0 for an unknown catalog.
func (t *replicaTokens) getTimestamp(catalogID uint64) uint64 {
	for _, token := range t {
		if token.catalogID == catalogID {
			return token.timestamp
		}
	}
	return 0
}

// addToken replaces the token of the same catalog, or else the least recent.
func (t *replicaTokens) addToken(catalogID, timestamp uint64) {
	carried := replicaToken{catalogID, max(timestamp, t.getTimestamp(catalogID))}
	for i := range t {
		if t[i], carried = carried, t[i]; carried.catalogID == catalogID {
			return
		}
	}
}

func (m *Memory) getPartitionLocked(id keyspace.PartitionID) *partitionMemory {
	if m.partitions == nil {
		m.partitions = map[keyspace.PartitionID]*partitionMemory{}
	}
	if m.partitions[id] == nil {
		m.partitions[id] = &partitionMemory{}
	}
	return m.partitions[id]
}

// recallTokens returns the tokens of each of s.parts, and whether the organization had a table in a generation.
func (s *Search) recallTokens(m *Memory, generationID uint64) (tokens []replicaTokens, hasTable bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tokens = make([]replicaTokens, len(s.parts))
	for i, p := range s.parts {
		tokens[i] = m.getPartitionLocked(p.ID).tokens
	}
	return tokens, generationID != 0 && slices.Contains(m.getPartitionLocked(s.parts[0].ID).tableGenerationIDs[:], generationID)
}

// RecordAnswers adds what the finished search s has learned to m.
func (s *Search) RecordAnswers(m *Memory) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, p := range s.parts {
		if p.answer != nil {
			m.getPartitionLocked(p.ID).tokens.addToken(p.answer.CatalogId, p.answer.ConfirmedTimestamp)
		}
	}
	// A later page has the statistics of an earlier time.
	if s.query.After != nil || s.query.Statistics == nil {
		return
	}
	ids := m.getPartitionLocked(s.parts[0].ID).tableGenerationIDs[:]
	if index := slices.Index(ids, s.generationID); index >= 0 && s.query.Statistics.TableId == 0 {
		ids[index] = 0
	} else if index < 0 && s.query.Statistics.TableId != 0 {
		ids[slices.Index(ids, slices.Min(ids))] = s.generationID
	}
}

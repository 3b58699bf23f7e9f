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
	token confirmedToken
	// tableGenerationIDs has the last generations in which the split organization with this home partition had a table of statistics.
	tableGenerationIDs [3]uint64
}

// confirmedToken is the highest confirmed position of a partition. It is valid only for answers with the same historyID.
type confirmedToken struct{ historyID, timestamp uint64 }

// getTimestamp returns 0 for another history.
func (t confirmedToken) getTimestamp(historyID uint64) uint64 {
	if t.historyID != historyID {
		return 0
	}
	return t.timestamp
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

// RecallTokens may precede FindPage, to which it saves barriers.
func (s *Search) RecallTokens(m *Memory) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, p := range s.parts {
		p.startToken = m.getPartitionLocked(p.ID).token
	}
}

// hadTable reports whether the organization with a home partition had a table in a generation.
func (m *Memory) hadTable(homeID keyspace.PartitionID, generationID uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return generationID != 0 && slices.Contains(m.getPartitionLocked(homeID).tableGenerationIDs[:], generationID)
}

// RecordAnswers adds what the finished search s has learned to m.
func (s *Search) RecordAnswers(m *Memory) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, p := range s.parts {
		if token := &m.getPartitionLocked(p.ID).token; p.answer != nil {
			*token = confirmedToken{p.answer.HistoryId, max(p.answer.ConfirmedTimestamp, token.getTimestamp(p.answer.HistoryId))}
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

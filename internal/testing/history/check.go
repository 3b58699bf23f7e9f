package history

import (
	"fmt"
	"sync"
)

// checker holds what the checks of all records share.
type checker struct {
	*model
	timeline *timeline
}

// CheckFile checks the history at path. It fails only if the file or its corpus is unreadable;
// violations are in the report.
//
// It reads the file twice, first to build the model and then to check each answer against it, so
// memory grows with the number of writes after the load, but not with that of documents or hits.
func CheckFile(path string) (*Report, error) {
	share, err := CheckShare(path)
	if err != nil {
		return nil, err
	}
	return MergeShares([]*Share{share}), nil
}

// CheckShare is CheckFile for the history of one of several generators.
func CheckShare(path string) (*Share, error) {
	share, err := checkFile(path)
	if err != nil {
		return nil, fmt.Errorf("check history %s: %w", path, err)
	}
	return share, nil
}

func checkFile(path string) (*Share, error) {
	m, samples, err := loadModel(path)
	if err != nil {
		return nil, err
	}
	timeline, err := newTimeline(m)
	if err != nil {
		return nil, err
	}
	c := &checker{m, timeline}
	total := newTally()
	if !m.header.IsFollower {
		c.checkAdmins(total)
	}
	comparisons, err := c.checkAnswers(path, total)
	if err != nil {
		return nil, err
	}
	if err := c.compareWithReference(comparisons, total); err != nil {
		return nil, err
	}
	return &Share{total.buildRuleReports(), m.computeCoverage(), *samples}, nil
}

func loadModel(path string) (m *model, samples *sampleSet, err error) {
	samples = &sampleSet{}
	var mutex sync.Mutex
	err = scanFile(path,
		func(header *Header) (err error) {
			m, err = newModel(header)
			return err
		},
		func(records []Record) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, record := range records {
				if err := m.addRecord(record); err != nil {
					return err
				}
				samples.addRecord(record)
			}
			return nil
		})
	if err != nil {
		return nil, nil, err
	}
	m.computeBounds()
	return m, samples, nil
}

// checkAnswers checks every successful data call, and returns the searches that remain to be
// compared with the reference.
func (c *checker) checkAnswers(path string, total tally) (comparisons []*Search, err error) {
	var mutex sync.Mutex
	err = scanFile(path, func(*Header) error { return nil }, func(records []Record) error {
		counts := newTally()
		var pending []*Search
		for _, record := range records {
			switch {
			case record.Write != nil && record.Write.Outcome == OutcomeOK:
				c.checkWrite(record.Write, counts)
			case record.Load != nil:
				c.checkLoad(record.Load, counts)
			case record.Read != nil && record.Read.Outcome == OutcomeOK:
				c.checkRead(record.Read, counts)
			case record.Feed != nil && record.Feed.Outcome == OutcomeOK:
				c.checkFeed(record.Feed, counts)
			case record.Listing != nil && record.Listing.Outcome == OutcomeOK:
				c.checkListing(record.Listing, counts)
			case record.Bulk != nil:
				checkBulk(record.Bulk, counts)
			case record.Search != nil && record.Search.Outcome == OutcomeOK:
				if err := c.checkSearch(record.Search, counts); err != nil {
					return err
				}
				if record.Search.Compare && !record.Search.Stale {
					pending = append(pending, record.Search)
				}
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.mergeTally(counts)
		comparisons = append(comparisons, pending...)
		return nil
	})
	return comparisons, err
}

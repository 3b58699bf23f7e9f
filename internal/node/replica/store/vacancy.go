package store

import "github.com/genswitch/genswitch/internal/base/keyspace"

// HasRegisters reports whether an organization that is not erased has a document's register in keys.
func (r Reader) HasRegisters(keys keyspace.Range) (isFound bool, err error) {
	err = r.scanRegisters(tableDocuments, keys, stopAtFirstRow(&isFound))
	return isFound, err
}

// HasRegisterRows is HasRegisters, but also counts the erased rows that are not purged yet. So it reads at most one row.
func (r Reader) HasRegisterRows(keys keyspace.Range) (isFound bool, err error) {
	err = r.scanSpan(getRangeSpan(tableDocuments, keys), stopAtFirstRow(&isFound))
	return isFound, err
}

func stopAtFirstRow(isFound *bool) func(_, _ []byte) error {
	return func(_, _ []byte) error {
		*isFound = true
		return errStopScan
	}
}

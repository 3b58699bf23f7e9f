package replica

import (
	"log/slog"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

var logNextRecord = sync.OnceFunc(func() { slog.Info("applied a record of the next version") })

// hasNextFormat reports whether record has the complement of its timestamp. A replica that misjudged that would assign other positions.
func hasNextFormat(record *pb.Record) bool {
	return record.FormatVersion == version.Current.GetDefinition(version.Current.GetRange().Max).RecordFormat
}

func (r *replica) setRecordFormat(record *pb.Record) error {
	err := r.setRecordFormatOfThisRelease(record)
	if hasNextFormat(record) {
		record.Timestamp = ^record.Timestamp
	}
	return err
}

func (r *replica) admitRecord(record *pb.Record) error {
	if hasNextFormat(record) {
		record.Timestamp = ^record.Timestamp
		logNextRecord()
	}
	return r.admitRecordOfThisRelease(record)
}

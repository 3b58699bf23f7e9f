package replica

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// admitClusterVersion refuses a configuration that is too new for this binary, and disconnects the peers for which it is.
// An older one is valid, since a replica can lag behind the cluster.
func (c *Config) admitClusterVersion(configuration *pb.Configuration) error {
	supported := c.Versions.GetRange()
	committed := max(version.GetVersion(configuration), supported.Min)
	if err := supported.CheckVersion(committed); err != nil || committed == supported.Min || c.Pool == nil {
		return err
	}
	return c.Pool.RaiseClusterVersion(committed)
}

// admitRecord must precede every effect of record. It keeps the record's configuration from lowering the partition's version.
// It requires applyMutex.
func (r *replica) admitRecord(record *pb.Record) error {
	config := &r.registry.config
	if maxFormat := config.Versions.GetDefinition(config.Versions.GetRange().Max).RecordFormat; record.FormatVersion > maxFormat {
		return fmt.Errorf("record format version is %d, expected at most %d", record.FormatVersion, maxFormat)
	}
	if record.Configuration == nil {
		return nil
	}
	if current := r.state.Load(); current != nil {
		record.Configuration.ClusterVersion = max(record.Configuration.ClusterVersion, current.configuration.ClusterVersion)
	}
	return config.admitClusterVersion(record.Configuration)
}

// setRecordFormat gives a new record the format of the partition's applied version, which all its replicas support.
// It refuses a field that this binary does not know, since a replica of a later release would not ignore it.
func (r *replica) setRecordFormat(record *pb.Record) error {
	versions, configuration := r.registry.config.Versions, record.Configuration
	if proposed := version.GetVersion(configuration); proposed > versions.GetRange().Max {
		return versions.GetRange().CheckVersion(proposed)
	}
	if current := r.state.Load(); current != nil {
		configuration = current.configuration
	}
	record.FormatVersion = versions.GetDefinition(version.GetVersion(configuration)).RecordFormat
	return rejectUnknownFields(record.ProtoReflect())
}

// rejectUnknownFields checks message and every message within it. Records have no map fields.
func rejectUnknownFields(message protoreflect.Message) (err error) {
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return apierror.New(apierror.InvalidRequest, "field %d of %s is unknown to this node's release", number, message.Descriptor().Name())
	}
	fields := message.Descriptor().Fields()
	for i := 0; i < fields.Len() && err == nil; i++ {
		switch field := fields.Get(i); {
		case field.Kind() != protoreflect.MessageKind || !message.Has(field):
		case field.IsList():
			for j, list := 0, message.Get(field).List(); j < list.Len() && err == nil; j++ {
				err = rejectUnknownFields(list.Get(j).Message())
			}
		default:
			err = rejectUnknownFields(message.Get(field).Message())
		}
	}
	return err
}

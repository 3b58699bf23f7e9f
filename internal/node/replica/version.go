package replica

import (
	"cmp"
	"fmt"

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

// getRequestFormat returns the format by whose rules a router has prepared request. Around a finalization, the router's version can
// be above the partition's, but it is a committed one, which all replicas support. Below it, the router must prepare the request again.
func (r *replica) getRequestFormat(request *pb.WriteRequest) (uint32, error) {
	versions, requested := r.registry.config.Versions, version.Version(max(request.ClusterVersion, 1))
	if requested > versions.GetRange().Max {
		return 0, versions.GetRange().CheckVersion(requested)
	}
	if current := r.state.Load(); current != nil && request.ClusterVersion != 0 {
		if applied := version.GetVersion(current.configuration); requested < applied {
			return 0, apierror.New(apierror.UpgradeBlocked, "the request has cluster version %d, expected at least %d", requested, applied)
		}
	}
	return versions.GetDefinition(requested).RecordFormat, nil
}

// setRecordFormat gives a new record without a format that of the partition's applied version, which all its replicas support.
func (r *replica) setRecordFormat(record *pb.Record) error {
	versions, configuration := r.registry.config.Versions, record.Configuration
	if proposed := version.GetVersion(configuration); proposed > versions.GetRange().Max {
		return versions.GetRange().CheckVersion(proposed)
	}
	if current := r.state.Load(); current != nil {
		configuration = current.configuration
	}
	record.FormatVersion = cmp.Or(record.FormatVersion, versions.GetDefinition(version.GetVersion(configuration)).RecordFormat)
	return nil
}

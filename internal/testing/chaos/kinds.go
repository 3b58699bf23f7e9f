package chaos

import (
	"fmt"
	"slices"
	"strings"
)

// Kind is one kind of fault. To add one, write its Inject function and add a row to allKinds.
type Kind struct {
	Name string
	// Weight is the relative probability of the kind in a schedule. It is positive.
	Weight int
	Risk   Risk
	// Inject starts the fault, holds it for about the step's duration, and undoes it. It runs
	// concurrently with the job and with other steps. An error fails the run.
	Inject func(*injection) error
}

// Risk says which other steps a step must not overlap, because the design promises to survive
// each but not both. A step with a risk to disks lasts until the cluster is healthy again.
type Risk int

const (
	// RiskAvailability overlaps with everything.
	RiskAvailability Risk = iota
	// RiskNone is an ordinary operation: it excuses no stale or slow answer.
	RiskNone
	// RiskUnprovenDisk leaves replicas that need a reply from every other voter.
	RiskUnprovenDisk
	// RiskOldDisk also loses acknowledged writes on one node, so it excludes another of its kind.
	RiskOldDisk
	// RiskLostIdentity removes a voter for good, so it excludes every other risk to disks.
	RiskLostIdentity
)

const fullDiskKindName = "full_disk"

// allKinds grows only at its end, so that a prefix of it reproduces the schedule of an earlier seed.
var allKinds = []*Kind{
	{"kill", 6, RiskAvailability, killNode},
	{"kill_all", 2, RiskAvailability, killAllNodes},
	{"crash_loop", 2, RiskAvailability, killNodeRepeatedly},
	{"restart", 3, RiskAvailability, restartNode},
	{"pause", 5, RiskAvailability, pauseNode},
	{"kill_router", 2, RiskAvailability, killRouter},
	{"pause_router", 2, RiskAvailability, pauseRouter},
	{"lose_control_leader", 5, RiskAvailability, disableControlLeader},
	{"lose_control_majority", 3, RiskAvailability, disableControlMajority},
	{"long_absence", 3, RiskAvailability, disableNodeDuringBulkLoad},
	{"reboot", 3, RiskUnprovenDisk, rebootNode},
	{"reboot_all", 3, RiskUnprovenDisk, rebootAllNodes},

	{"partition", 6, RiskAvailability, partitionNodes},
	{"one_way_partition", 4, RiskAvailability, partitionOneWay},
	{"cut_links", 3, RiskAvailability, cutRandomLinks},
	{"cut_off_router", 3, RiskAvailability, cutOffRouter},
	{"delay", 4, RiskAvailability, delayLinks},

	{"clock_step", 5, RiskAvailability, stepClocks},
	{"slow_disk", 3, RiskAvailability, slowDisks},
	{fullDiskKindName, 4, RiskAvailability, fillDisks},
	{"corrupt_segments", 3, RiskAvailability, corruptSegments},
	{"old_disk", 2, RiskOldDisk, restoreOldDisk},
	{"old_disk_majority", 2, RiskOldDisk, formMajorityWithOldDisk},
	{"empty_disk", 3, RiskLostIdentity, emptyDisk},
	{"corrupt_log", 2, RiskLostIdentity, corruptLog},
	{"corrupt_store", 2, RiskLostIdentity, corruptStore},

	{"extra_generation", 4, RiskNone, runExtraGeneration},
	{"split", 8, RiskNone, splitOrg},
	{"split_and_kill", 5, RiskAvailability, killNodesDuringSplit},
	{"add_node", 4, RiskAvailability, addNode},
	{"drain_node", 4, RiskAvailability, drainNode},
	{"dead_node", 2, RiskLostIdentity, replaceDeadNode},
	{"idle_failure", 4, RiskAvailability, disableNodeWhileIdle},

	{"migrate", 2, RiskOldDisk, migrateNodeAndBack},
	{"migrate_majority", 3, RiskOldDisk, formMajorityWithFormerHost},
	{"clone_and_resume", 3, RiskLostIdentity, resumeClonedNode},
	{"failed_sync", 3, RiskLostIdentity, failSyncs},
	{"flip_segment_bits", 3, RiskAvailability, flipSegmentBits},
	{"flip_durable_bits", 2, RiskLostIdentity, flipDurableBits},
	{"short_pauses", 4, RiskAvailability, pauseNodeBriefly},
	{"short_pauses_after_reload", 3, RiskAvailability, pauseReloadedNodeBriefly},
	{"planned_reboot", 3, RiskUnprovenDisk, rebootNodesGracefully},
	{"old_shutdown_majority", 2, RiskOldDisk, formMajorityWithEarlierShutdown},
}

// GetKindNames returns the names of all kinds of fault.
func GetKindNames() []string {
	names := make([]string, len(allKinds))
	for i, kind := range allKinds {
		names[i] = kind.Name
	}
	return names
}

// FindKinds returns the kinds with the given names, or all kinds if there is no name.
func FindKinds(names ...string) ([]*Kind, error) {
	if len(names) == 0 {
		return allKinds, nil
	}
	kinds := make([]*Kind, len(names))
	for i, name := range names {
		index := slices.Index(GetKindNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown fault %q: expected one of %s", name, strings.Join(GetKindNames(), ", "))
		}
		kinds[i] = allKinds[index]
	}
	return kinds, nil
}

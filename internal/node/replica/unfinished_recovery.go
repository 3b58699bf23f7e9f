package replica

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// checkRecoveryConfiguration refuses reads and writes until the partition has the configuration of the recovery with recoveryNumber, which closes the scope
// of a restore that it has missed. One write would keep that scope open. current is nil until the first record is applied, which can follow the recovery's election.
func checkRecoveryConfiguration(current *state, recoveryNumber uint64) error {
	if recoveryNumber > 0 && (current == nil || current.configuration.GetRecoveryNumber() < recoveryNumber) {
		return apierror.New(apierror.ReplicaNotReady, "recovery %d of the partition is unfinished: if `genswitch recover` has ended, run it again", recoveryNumber)
	}
	return nil
}

// checkAppendAfterRecovery refuses the requests that rely on entries which the recovery with recoveryNumber may have lost. A recovered
// partition has a leader before the cluster map, and with it the sender, knows of that recovery.
func checkAppendAfterRecovery(request *pb.AppendRequest, recoveryNumber uint64) error {
	// That restore would replace the state which shows that the partition has only a part of a backup, or delete the memberships of open documents.
	if request.Configuration.GetRecoveryNumber() < recoveryNumber && slices.ContainsFunc(request.Configuration.GetRestores(), clustermap.DependsOnInspection) {
		return apierror.New(apierror.Unavailable, "a restore of an earlier recovery precedes recovery %d of the partition, which is unfinished", recoveryNumber)
	}
	// The end could open a canceled or partial restore. The recovery's own configuration has no such end.
	for _, id := range request.Configuration.GetEndedRestoreIds() {
		if request.Configuration.RecoveryNumber < recoveryNumber && clustermap.IsUnconditionalEnd(request.Configuration, id) {
			return apierror.New(apierror.Unavailable, "the end of restore %q precedes recovery %d of the partition, which is unfinished", id, recoveryNumber)
		}
	}
	return nil
}

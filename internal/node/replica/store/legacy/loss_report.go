package legacy

import "github.com/genswitch/genswitch/internal/base/pb"

// Only the first attempt of a line adds its repairs, and finds the writes that they discard. Its response can be lost, so the
// register stores its lost_version for a retry. The report decides no outcome, and is not in the feed.

// updateLossReport stores, repeats or removes the report after an operation that has result.
func (r *registerState) updateLossReport(operation *pb.Operation, change registerChange, result *pb.WriteResult) {
	report, isApplied := r.lossReport, result.Outcome == pb.Outcome_OUTCOME_APPLIED
	// A higher attribute update does not replace the text of a lost put.
	replacesLostWrite := change.version == report.GetLostVersion() || change.version > report.GetLostVersion() && !change.isUpdate
	if isApplied && !isReset(operation) && replacesLostWrite || r.hasNewRepairs && operation.FeedTimestamp == 0 {
		r.lossReport = nil
	}
	// A repair without intervals does not name its stuck version, which is then reported as lost.
	isStuckVersion := len(change.repair.GetIntervals()) == 0 && isImplausibleVersion(result.LostVersion, change.version)
	switch {
	case operation.FeedTimestamp == 0 || isRefusal(result.Outcome):
	case r.hasNewRepairs && result.LostVersion != 0 && !isStuckVersion:
		r.lossReport = &pb.LossReport{LostVersion: max(result.LostVersion, r.lossReport.GetLostVersion()), FeedTimestamp: operation.FeedTimestamp}
	case operation.FeedTimestamp == r.lossReport.GetFeedTimestamp():
		result.LostVersion = max(result.LostVersion, r.lossReport.LostVersion)
	}
}

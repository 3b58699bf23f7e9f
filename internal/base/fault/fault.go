// Package fault is the seam through which tests disturb a real process. Without the build tag
// "faults", every function is the identity or a constant, so no fault is reachable.
package fault

// Bug names a deliberate defect that proves that a check can fail.
type Bug string

// Defects that the history checker must detect.
const (
	SkipReadBarrier        Bug = "skip-read-barrier"
	IgnoreBarrierBounds    Bug = "ignore-barrier-bounds"
	AcknowledgeBeforeSync  Bug = "acknowledge-before-sync"
	VoteFromOldDisk        Bug = "vote-from-old-disk"
	SkipFencing            Bug = "skip-fencing"
	ForgetTombstones       Bug = "forget-tombstones"
	ApplyOlderVersions     Bug = "apply-older-versions"
	IgnoreMemberRemovals   Bug = "ignore-member-removals"
	ApplyRefusedWrites     Bug = "apply-refused-writes"
	IgnoreFilters          Bug = "ignore-filters"
	HideStaleness          Bug = "hide-staleness"
	MixGenerations         Bug = "mix-generations"
	SkipGate               Bug = "skip-gate"
	AcknowledgeRouteEarly  Bug = "acknowledge-route-early"
	DelayRollback          Bug = "delay-rollback"
	SkipSelfAudit          Bug = "skip-self-audit"
	TrustGuessedUser       Bug = "trust-guessed-user"
	ScoreIndexedView       Bug = "score-indexed-view"
	IgnoreAwaitedMembers   Bug = "ignore-awaited-members"
	IgnoreWitnessBounds    Bug = "ignore-witness-bounds"
	IgnoreAcknowledged     Bug = "ignore-acknowledged"
	SkipConfirmation       Bug = "skip-confirmation"
	IgnoreRemovedHits      Bug = "ignore-removed-hits"
	IgnoreTokens           Bug = "ignore-tokens"
	TrustGuessedGeneration Bug = "trust-guessed-generation"
	AcceptMinority         Bug = "accept-minority"
)

// Defects that the gate must detect. The first three affect generations that are not active.
const (
	StallScan         Bug = "stall-scan"
	StallReplay       Bug = "stall-replay"
	StallActiveReplay Bug = "stall-active-replay"
	OmitDocuments     Bug = "omit-documents"
	IgnoreCatalogACLs Bug = "ignore-catalog-acls"
)

// Defects that the model of package simulation must detect.
const (
	IgnoreSectionLists       Bug = "ignore-section-lists"
	ReturnUnreadableSections Bug = "return-unreadable-sections"
)

// Defects that the end-to-end tests of searches in sections must detect.
const (
	MatchUnreadableSections Bug = "match-unreadable-sections"
	ShowUnreadablePassages  Bug = "show-unreadable-passages"
	IgnoreSectionWrites     Bug = "ignore-section-writes"
)

// StallSplits ends every split before the map has it, as the death of the controller would.
const StallSplits Bug = "stall-splits"

// StallDivisions keeps a split from dividing the catalog, so that writes go to the store alone.
const StallDivisions Bug = "stall-divisions"

// DropSplitWrites keeps those writes from reaching the catalog.
const DropSplitWrites Bug = "drop-split-writes"

// RefuseEdits makes a router refuse its classes of puts and bulk requests, as if they were full.
const RefuseEdits Bug = "refuse-edits"

// StallVerifications holds a replica's part of every gate until the fault is cleared or the gate is canceled.
const StallVerifications Bug = "stall-verifications"

// StallOddPartitionScans is StallScan for the partitions with an odd ID, which holds a build partway.
const StallOddPartitionScans Bug = "stall-odd-partition-scans"

// KeepChangedRows makes the recipient of a manifest keep each membership that it has, and not check the result's digest.
const KeepChangedRows Bug = "keep-changed-rows"

// SkipStagedSync makes the recipient of a manifest accept it before the fetched texts and its own rows are durable.
const SkipStagedSync Bug = "skip-staged-sync"

// StarveWorkers keeps a node from claiming the units of a build for itself, so it delegates them.
const StarveWorkers Bug = "starve-workers"

// IgnoreRemoteScheme makes a node index the units that others delegate to it with the first preset.
const IgnoreRemoteScheme Bug = "ignore-remote-scheme"

// KeepRemoteFiles makes a node keep the files of the units that others have delegated to it.
const KeepRemoteFiles Bug = "keep-remote-files"

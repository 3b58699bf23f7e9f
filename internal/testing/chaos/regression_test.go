package chaos

import (
	"flag"
	"fmt"
	"testing"
)

var runsRegressionSeeds = flag.Bool("regressions", false, "run every seed that has ever failed, about 40 s each")

// regressionSeeds lists every seed that has failed, with the length of allKinds at that time.
// journal/chaos.md explains each cause and names its focused test, which always runs.
var regressionSeeds = []struct {
	cause     string
	kindCount int
	seeds     []uint64
}{
	{"truncated_table", 26, []uint64{1, 20}},
	{"full_disk_during_log_compaction", 26, []uint64{12}},
	{"damaged_blob_footer", 26, []uint64{24}},
	{"damaged_blob_footer", 27, []uint64{322}},
	{"full_disk_during_manifest_write", 26, []uint64{49}},
	{"full_disk_during_manifest_write", 27, []uint64{133, 153, 248, 321, 347}},
	{"full_disk_during_open", 27, []uint64{1271}},
	{"split_during_voter_change", 33, []uint64{3048, 3195}},
	{"forgotten_voter_reported_healthy", 33, []uint64{3037}},
	{"store_rewound_before_split", 33, []uint64{4017, 4041}},
	{"cancellation_reported_as_refusal", 27, []uint64{283}},
	{"creation_refused_for_full_disk", 27, []uint64{107, 152, 156, 172, 188, 198, 223, 225, 249, 253, 310, 336, 345}},
	{"port_in_ephemeral_range", 27, []uint64{184, 191, 263}},
}

// drawOriginalSchedule omits the erasure, the repairs and the helpdesk queries, which the failing runs did not have.
func drawOriginalSchedule(seed uint64, kinds []*Kind) Schedule {
	schedule := DrawSchedule(seed, kinds)
	schedule.Erasure, schedule.RepairedOrgs, schedule.HelpdeskQueriesPerSecond = nil, nil, 0
	return schedule
}

func TestRegressionSeedsBreakNoPromise(t *testing.T) {
	if !*runsRegressionSeeds {
		t.Skip("needs the flag -regressions")
	}
	t.Parallel()
	for _, regression := range regressionSeeds {
		for _, seed := range regression.seeds {
			t.Run(fmt.Sprint(regression.cause, "/", seed), func(t *testing.T) {
				schedule := drawOriginalSchedule(seed, allKinds[:regression.kindCount])
				// The defects were found without a rollout, which would delay the last phases.
				schedule.StagePercents = nil
				requirePassingRun(t, schedule)
			})
		}
	}
}

// Seed 6111 exceeded runTimeout on a machine whose CPUs were saturated. It drew from fewer kinds.
func TestRegressionSeedWithManyMovesEndsInTime(t *testing.T) {
	if !*runsRegressionSeeds {
		t.Skip("needs the flag -regressions")
	}
	kinds, err := FindKinds("split", "split_and_kill", "old_disk", "old_disk_majority", "reboot_all",
		"add_node", "drain_node", "dead_node", "kill", "partition", "corrupt_store")
	if err != nil {
		t.Fatal(err)
	}
	requirePassingRun(t, drawOriginalSchedule(6111, kinds))
}

// Seed 10005 searched a segment with flipped bits. Seeds 10024 and 10032 left a clone behind as a dead member.
// Seed 10082 retried a repair that had applied a later delete. Seed 10157 compacted the log during a shutdown.
// Seed 72032 moved a parent off a node that had not applied its split.
func TestRegressionSeedsWithRepairsBreakNoPromise(t *testing.T) {
	if !*runsRegressionSeeds {
		t.Skip("needs the flag -regressions")
	}
	t.Parallel()
	for seed, kindCount := range map[uint64]int{10005: 41, 10024: 41, 10032: 41, 10082: 41, 10157: 43, 72032: 43} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requirePassingRun(t, DrawSchedule(seed, allKinds[:kindCount])) })
	}
}

// Seed 7006 erased an organization between two attempts of a write.
func TestRegressionSeedWithErasureBreaksNoPromise(t *testing.T) {
	if !*runsRegressionSeeds {
		t.Skip("needs the flag -regressions")
	}
	schedule := DrawSchedule(7006, allKinds[:33])
	schedule.RepairedOrgs = nil
	requirePassingRun(t, schedule)
}

// Seed 91034 dropped a generation during a cutover. Seed 91037 returned a node to its former address, and 91068 cloned a damaged disk.
// Seed 93099 paused a node that had yet to load a fault plan.
func TestRegressionSeedsWithClonesBreakNoPromise(t *testing.T) {
	if !*runsRegressionSeeds {
		t.Skip("needs the flag -regressions")
	}
	t.Parallel()
	for _, seed := range []uint64{91034, 91037, 91068, 93099} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requirePassingRun(t, DrawSchedule(seed, allKinds[:43])) })
	}
}

// In seed 3012, a cutover overtook the pause of an earlier generation.
func TestRegressionSeedsWithSharedIndexesBreakNoPromise(t *testing.T) {
	if !*runsRegressionSeeds {
		t.Skip("needs the flag -regressions")
	}
	t.Parallel()
	for _, seed := range []uint64{3012, 3013} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { requirePassingRun(t, drawSharingSchedule(seed)) })
	}
}

# End-to-end tests on real processes

## Problem

The promises concern processes, disks and networks, so the tests start real clusters. Up to 16 run at once
in one test binary, beside other packages' clusters. Each test must be able to fail for the reason that it names.

## Decisions

| Question | Choice | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| Free ports that survive a restart | Consecutive ports from 10000 to 32000, each locked by a UDP socket with the same number | Port 0: an outgoing connection can take an ephemeral port while its node is down. Lock files: they depend on the user and on `TMPDIR`. |
| No orphans | The parent-death signal, with one locked thread for each child, since the signal follows the thread | Cleanup handlers, which SIGKILL skips. |
| "On every replica" | A router whose links to all other nodes are blocked | Stopping one node at a time, which leaves two that may answer. |
| "In the middle of a build" | Two scans are stalled and the third runs | A large corpus, whose build time depends on the machine. The price: the test does not control how far the running scan has come. |

## Can the tests fail?

I planted one defect on every process, through a temporary build overlay, and ran the test that should notice.

| Defect | Test | Result |
| --- | --- | --- |
| `forget-tombstones`, `apply-older-versions` | late put | detected |
| `ignore-member-removals` | revocation behind a backlog | detected |
| `skip-read-barrier` | revocation behind a backlog; replaced disk | detected by both |
| `vote-from-old-disk` | replaced disk | detected in both old-disk cases |
| `skip-gate` | gate | detected in all four cases |
| `acknowledge-before-sync` | power loss during a build | **missed** at first |

That first version killed the nodes one after another. With concurrent kills and 100 ms syncs just before
them, it detected the defect in 3 of 3 runs. I did not measure the two changes separately.

## What the tests found

- **The status was healthy too early.** Replacing each disk in turn, after a healthy status each time, left one
  partition without a leader for good. The replacement was already a voter and so was the dead identity, so the
  next loss left 2 of 4. The status now reports `reconfiguring` until the old voter is removed.
- **A wrong test.** The snapshot test wrote a fixed 16 MiB and assumed that the log was then truncated. In 1 of 6
  runs the leader still held the entries for its absent follower, which caught up correctly without a snapshot. The test now
  writes until the segments are deleted, and still requires the snapshot. It passed 16 of 16 runs.

## Cost

`go test ./internal/testing/e2e` took 126 s on 2 cores (`taskset`), one test at a time, on a shared 32-core machine
with a load average above 60.

With all features, `go test ./...` passed in 13.5 minutes on 2 cores of that machine, which other work also used. The slowest packages were
`bench` (390 s), `e2e` (354 s) and `chaos` (316 s, with two of its three seeds), against a limit of 600 s each. With the third seed and
the test of `bench script`, those three alone took 503, 329 and 458 s, two packages at a time. `bench` has little room for another test.

## Tests that depended on the machine

| Test | Cause | Change |
| --- | --- | --- |
| All of `bench`: 177 and 160 s on 20 and 18 cores | Every run pins its cluster to the first CPUs that it may use, so all parallel runs shared two. | Each run starts on other CPUs: 57 s. |
| `TestBenchmarkMeasuresEveryGuardAndResource`, failed at a load average of 470 | A defect of the benchmark: after a switch it gave each router four queries, and ended without a result if all were refused. | It retries for 30 s, and reports the wait. |
| `TestHotPartitionGetsReaderThatAnswersAndIsReturned`, failed in the same run | No move started. It needed 15 queries a second from one sequential client; the rate of that run was not recorded. | It needs 3. |

The compatibility test first started its archived node on a free port. The node led the control group and dialed its own old address to
register the new one, until the test's timeout. The test now uses a fixed port, and `docs/operations.md` states the limit.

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

`go test ./internal/e2e` took 126 s on 2 cores (`taskset`), one test at a time, on a shared 32-core machine
with a load average above 60.

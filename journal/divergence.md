# Detecting diverged replicas

## Problem

Two copies of one disk could each acknowledge different records at one log index. Raft does not notice, `cluster --check` passed, and only a gate compared replicas.
Fencing removes the known causes. Detection is for the unknown ones: a machine rolled back with its memory, or an apply that is not deterministic.

## What to compare

| Option | Verdict |
| --- | --- |
| A sum of hashes over all registers | Needs a scan at the upgrade and at every split, inside apply. |
| A hash chain over the store's batches | Changes with the store's layout, so an upgrade that replays a log tail would raise a false alarm. |
| **A hash chain over each record's index, bytes and write results** | One XXH3 of the record. Snapshots and splits pass it on as 8 bytes. |

The chain misses a register that changes without a record, until a write's result depends on it. Checksums, the gate and the [periodic audit](periodic-audit.md) cover that.

## Who compares

At first each node polled its peers once a second, outside the change log. [That left several holes](bugs/k3_diverged_replica.md), so every Raft message now carries the digest.

| Option | Verdict |
| --- | --- |
| The leader's digest in each record | An idle partition's last record would never be checked. |
| Polling once a second | A diverged replica answered meanwhile, and Raft did not know of it. |
| **A digest in every message, and a second voter's before each read** | Each replica keeps its last 128 digests, and holds a later one until it has applied that index. |
| **A second voter's digest before each acknowledgement, and after each read** | [Added later](bugs/diverging_replica_answers_write.md). It adds a round trip and a remote apply to every write. |

## What follows

After a difference, a replica serves only while a majority of the voters equals it. With one against one and the third down, both stop, but keep replicating so that the third can catch up.
The state is stored, so a restart does not clear it. The replica is not rebuilt automatically: in the known cases the minority held the only copy of an acknowledged revocation.

## No answer without a majority

An answer used to go out after 0.8 s if no other voter had applied its entry. It now waits for a quorum, and fails with 503. The wait moved into the proposal itself, so route changes, splits and
the control group have it too, and it follows reads that end in an error. A barrier that any majority can answer needs exactly this: every visible entry is known as committed by a quorum.

| Case | Rule |
| --- | --- |
| Five voters, or a learner | One equal voter is not a quorum. To avoid a request to every voter, each digest also carries its sender's confirmed index, which an equal recipient adopts. |
| A snapshot | It keeps the timeout. With one voter down and one behind the truncated log, only that snapshot can restore a quorum. |

Six tests of splits had relied on the timeout, since they block one follower's apply while the other is down. They now wait for the commit instead of the acknowledgement.

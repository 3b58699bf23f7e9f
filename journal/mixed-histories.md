# How is a mix of repairs, backups, restores, splits and overload checked?

## The problem

Each of the five had its own tests. None let one act on the state that another had left, such as an increment that clears the awaited version of a refused put in a partition that has split since.

## The design

`testing/simulation` runs real clusters of three nodes and two routers. Eight organizations write concurrently, each one request at a time to nine registers. A history has two standbys, each with a full
backup and two increments. Each promotion loses the primary's last round, with its repairs and erasures. At the end, every mistake is repaired and every correct line is sent again, and users must read what the source has.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which edits get 429? | The cluster decides, and the model derives the rest from the items. | A prediction, which depends on when a node notices its disk. |
| How is overload caused? | Full disks on the nodes, and a fault that fills one router's classes. | A flood, which needs far more CPU and may refuse nothing. |
| What follows a 503 or a repeated record? | The organization is erased, and a new one replaces it. That happened 10 times in 36 histories. | A set of possible states, which is no longer a simple model. `chaos` covers unknown outcomes. |
| When are backups taken? | Between rounds, so that their state is known. | During writes, which the tests of cuts cover. |

It does not send `exact_text`, `await_text` or invalid lines, restores only whole clusters, and kills no node of a serving cluster.

## Results

No seed found a bug: 1 to 36 with three increments in a chain, and 37 to 42 with two. The one mismatch was the model's: a closed register is not reported as `awaiting`.
The model's author had read `register.Merge`, and took from it what the docs left open. One such rule is now documented: a superseded ACL awaits its put too.

Eleven bugs were injected, one at a time.

| Area | Injected bug | The default seed |
| --- | --- | --- |
| Repair | Fences refuse nothing. | Fails |
| Repair | The catalog misses that a content register has closed. | Fails. It passed until the histories also repaired open registers. |
| Backup | An increment omits bounds that a repair has cleared. | Fails |
| Backup | A line omits that a fence has closed its register. | Fails |
| Restore | Memberships are installed by version. | Fails |
| Restore | A discarded attribute update stays. | **Passes.** Seeds 2 to 7 all failed, with three increments. |
| Split | A child forgets its ancestors' positions. | Fails |
| Split | Lines that meet a split are reversed. | **Passes.** It failed with three increments; a request must meet the split. |
| Overload | No `await_text` precedes a membership. | Fails |
| Overload | A refused put's ACL is omitted if only `deny` differs. | Fails |
| Conflict | A grant does not await an edit that got 409. | Fails |

The default seed takes 29 s of CPU with `GOMAXPROCS=2` on a busy machine, linking the binary included. With three increments it took 36 s. Five copies of that passed together on two cores.

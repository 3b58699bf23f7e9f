# Who builds for a copyset that searches saturate?

## Problem

On 100 machines, half of them had built a generation after 29 s, and the last after 56. Three of the last five shared a copyset that the largest organization's searches saturated, and had 1.4 cores each for workers.
From 32 s on, the mean machine had three idle cores. Only a partition's replicas could build its units.

## Options

Costs are estimates from that run's profiles, in ns for each byte of a unit's text, on the busy copyset.

| Option | Indexing | Sending | Receiving | Verdict |
| --- | --- | --- | --- | --- |
| Its replicas build | 13 | 1.5 | 1.7 | As before |
| Move replicas or searches before a build | | | | A move takes longer than the build. |
| A replica uses a remote worker like a local one, and passes the file on | 0 | 2.8 | 2.5 | The replica would send 1.1 bytes for each byte of text, so its budget of 140 MB/s would add little. |
| **The other node becomes the unit's builder** | 0 | 1.3 | 2.5 | Chosen. Claims, copies, redirects, and the replacement of a lost or slow builder stay as they are. |

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Who finds whom? | A node whose workers are all taken asks the others in turn, at most 40 times a second, and stays with one that accepts. | The controller's survey: a build would depend on one more machine. |
| When does a node accept? | If its own remaining time, times 1.15 plus 1 s, is less than the caller's, and it may run at least half as many workers. | Only when idle. A busy copyset would then start to receive most of its index, which takes 15 s, when the others have finished. |
| How is the time estimated? | From the mean rate so far. The caller counts running units as half done, and the other node as not done, so that equal nodes do not trade units. | |
| Where is the file? | In a temporary directory, unsynced and not in the index cache, until no request has used it for a second. | The heap: the worker and the node would each touch twice its size in new memory. |

A node of the previous release refuses the request, and can copy from such a builder, so this needs no cluster version.
**Texts now pass through nodes that hold no replica of them.** They stay in memory, and the file is deleted within seconds, or at the next start.

## Measurements

Six nodes in two copysets rebuilt 1.03 GB of real text under `multilingual`, without traffic. One copyset had one core and the other three, on a machine that other jobs also used. The versions alternated.

| | Without | With |
| --- | --- | --- |
| Seconds until the gate had passed | 14.2; 13.6 | 9.1; 10.8 |
| MB that replicas built; that they delegated | 1,134; 1,097 and 0 | 947; 980 and 213; 202 |
| CPU-seconds of nodes and workers | 25.6; 26.2 | 23.1; 29.0 |

The four cores together could not have taken under 6.4 s.

On 24 machines at the full load, 5% of the text was delegated in one build, and the last machine took 1.05 to 1.25 times as long as the median one in five builds. On 100 machines without remote workers, that was 1.96; the clusters differ in more than this.
All partitions then ended together, and `ready` followed 2 to 4 s later. I infer that it waited for their tables of statistics, so large partitions are now due in as little as half of the time.

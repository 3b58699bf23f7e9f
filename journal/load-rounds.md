# Building a bulk load's final segments once

## Problem

A bulk load cost 72 to 94 CPU-seconds a GB. On six separate machines it left only 1.4 of 8 cores idle and wrote 170 MB/s to each disk, and at full size it is a third of a run.
In a profile of 3 nodes and a router, **merges took 22%,** more than indexing (16%). Each record of under 1 MB became a segment, which the leader built and the followers copied. Then all three merged 16 of those into one.

## Options

| Option | Gain | Cost |
| --- | --- | --- |
| Followers copy merged segments | About 8%: two merges less, two more copies (estimate) | More network, and replicas must agree on merges |
| Followers delay their rounds, and copy only the leader's merged segments | About 15% (estimate) | A new request, and a round that ends in the middle of the leader's segments |
| No merges until an organization is searched | All 22% | Its first searches read thousands of segments, and pay for the merges |
| **An organization that is not being searched collects 16 MiB for one round** | **31%** | Its first search waits for that round |

The chosen one extends the batch that single edits already have. 16 MiB of text give a segment above the last tier of the merge policy, and a large segment is also cheaper to build than 20 small ones.

## Rules, and the reason for each

| Rule | Without it |
| --- | --- |
| Only after 8 MiB, and a minute after the last search on that replica | A small import would not be searchable at once, and every search of an importing organization would wait |
| The writer that fills a batch waits for its round, and so do later ones until the next round begins | Nothing would pace the load but refusals |
| A batch ends after 10 s | A node could hold 16 MiB for each of thousands of organizations. Now it holds at most 10 s of its input, so organizations that load at under 1 MB/s gain less. |
| All batches end once a node has had no bulk record for a maintenance interval | Traffic that starts after an import would wait for every organization's batch |
| The first search waits up to 2 s, and later ones only for the rest of that time | The answer would be stale by up to 10 s, or every search would wait while rounds are blocked |
| A table of statistics does not end a batch | It is rebuilt as the organization grows, and would cut most batches short |
| Only with 3 GiB of memory | A task of 24 MiB would exceed the existing bound of a 128th of the memory |

Replicas need not agree on the end of a batch. A follower that is first asks the leader for its texts, which ends the leader's batch too.

## Results

`bench script` with 3 nodes and a router on 3 cores of a busy AMD EPYC guest, alternately. The CPU time includes 3 s or more after the load, for the last rounds and merges. No run had a violation.

| Text; organizations; disk | CPU-seconds a GB, before; after | Of it workers | Bytes written for each | Seconds | Revocation p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1.35 GB; 60; tmpfs | 82; 54 | 34; 12 | | 35; 27 | 173; 167 |
| 0.87 GB; 30; ext4 | 75; 52 | 31; 12 | 4.5; 3.7 | 22; 17 | 158; 179 |
| The same, another seed | 72; 50 | 30; 10 | 4.5; 3.7 | 20; 16 | 151; 234 |

Queries 4 s after the load had a p99 of 19 to 22 ms with either version. **An organization that is being searched gains nothing:** `bench grow` with 400,000 short documents and 20 queries a second took 76 CPU-seconds with both,
and had 14 and 23 stale answers of about 800. That case needs one of the first two options.

On those 3 cores, a fifth of the time is now idle. Goroutine dumps showed 4.3 of the 8 requests waiting for the router's only parser, since a router with two processors leaves one to small requests.

At full size (ad09bc03, one run), workers took 0.55 cores of the mean machine for 178 s, where dabfccc8's took about 0.8 for 253. The first 70 s ran at 3 GB/s, with up to 208 MB/s on the mean disk, which is near its limit.
The last 10% took about 50 s with most cores idle, while replicas were moving. Which organizations were last was not recorded.

**A regression that one machine did not show.** In two runs on 12 machines, with an organization of 5 GB in one partition, the load was not indexed 30 s after its end. One node's workers alone were busy, at 0.6 and 0.8 cores.
A node runs only one task of 24 MiB at a time, so I infer that a follower had fallen behind and caught up on one core. A round of over 48 MiB now gets the small, parallel tasks again. That has not been run on separate machines.

## What was left alone

- The JSON library takes 4.5% of a load, and reads each body twice. A prototype that unescapes bodies itself saved 3 s a GB, but repeats the library's validation.
- Under the full live load on 100 machines, a router took 0.5 cores. JSON was 7% of that, zstd 7%, `net/http` outside the handlers 12%, and system calls 20%. Halving the first and the third would free 0.05 of a machine's 8 cores (estimate).

## Most batches were cut short

At full size the workers still took 36 ns a byte, three times the cost of indexing once. I logged every round, task and merge of 3 nodes that loaded 1.9 GB of 22 organizations on 4 busy cores, with 24 requests in flight.
The changes were added in this order, and each row is one run. The index has 2,070 MB on all replicas.

| Change | Text in the leaders' rounds of 12 MiB or more, MB | Text that followers indexed again | Merged | Copied out of files with dead segments |
| --- | --- | --- | --- | --- |
| None | 653 | 737 | 498 | 325 |
| Followers wait up to four times as long for a round that nobody searches, and count what they have copied. The leader's batch is full last. Large tasks run in parallel, and a batch may last a minute. | 502 | **40** | 677 | 388 |
| A load ends after 2.5 s without a record, in place of 0.5 | 511 | 67 | 786 | 314 |
| **Writing segments no longer ends the batches** | **1,407** | 6 | **124** | **11** |

The last cause was a defect: each pass that wrote segments checked the busy organizations for an erasure, through a function that also scheduled their rounds. I had first blamed replicas that fill their batches at different
records, and then the test for a load's end, since the cuts fell on the maintenance's ticks. Neither of those two changes showed a gain by itself, and the last was not measured without them.
Since no merge follows, a load's round now orders its documents by audience. Its effect on searches was not measured.

Three alternating pairs on a quiet machine, with 2.7 GB on 3 nodes and 24 cores. CPU time and bytes include the 6 to 8 s after the load.

| | Before | After |
| --- | --- | --- |
| 22 organizations, s until the last acknowledgment | 15.0; 12.7; 12.8 | 9.4; 8.8; 9.5 |
| The same with another seed | 15.5; 14.4; 15.0 | 11.6; 12.9; 9.5 |
| One organization, which splits | 20.2; 19.5; 18.3 | 17.5; 16.7; 17.3 |
| CPU-seconds a GB, for the first row | 99; 71; 72 | 74; 75; 75 |
| Bytes written for each | 4.0; 3.8; 3.9 | 3.8; 3.9; 3.8 |

**So a short load on idle cores is faster, but no cheaper,** and the aims of 50 CPU-seconds and 3.5 bytes are missed. It has few merges to save, and it now keeps more cores busy, which share their hardware threads.
The log, the texts and the index alone are 3.5 bytes, and the routers take 23 s a GB. More text is unindexed at the last acknowledgment, for up to 3 s.
On 100 machines, the first 260 GB took 4,800 CPU-seconds of workers in place of 7,100, and wrote 1,260 GB in place of 1,410. Those are single runs on other hosts, with many other changes between them, and the later one was slower.

## Where a load at full size spends its bytes

These are the nodes' counters in [one run](full-size-witnesses.md), which wrote 2,870 GB for 338 GB of text.

| | First 60 s | The other 142 s |
| --- | --- | --- |
| Text, GB | 190 | 148 |
| Written, GB | 1,010 | 1,860 |
| Of it segments that moves copied | 54 | 375 |
| Mean disk, MB/s | 168, and 200 from 20 s on | 131 |

- **Cores are idle at first because the disks are near their limit** of 180 to 270 MB/s. A copyset then takes about 100 MB/s of text.
- **Later most copysets have no work.** In [the next run](full-size-one-round.md), the last tenth took 100 s. A few copysets wrote 130 to 220 MB/s, much of it for moves, or lost 3 to 4 cores to their hosts.
  An organization's requests go to all its partitions, so the slowest sets the rate of each. That is the 25 MB/s of a partition, since one organization loads at 155 MB/s on a quiet copyset.
- **Moves cost an estimated 40% of the bytes:** about 1,500 of them copied as much as the final index, with its texts, and their sources then collected their text files.

The loader was left as it is. It gives each shard of organizations its share of the requests in flight, so small ones end first. Holding those back would move less data ([0.42 of it in place of 0.57](expected-load.md#the-model), modelled),
but the largest organization starts on one copyset, and every disk would wait for that. Only a run at full size can compare the two.

An organization that is being searched still has every record indexed at once, and merged by each replica.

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

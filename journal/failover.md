# Latency when a node fails or returns

## Problem

At 70% of capacity, during a build, query p99 should be back under 150 ms within 3 s of a node's failure. [Earlier](request-path.md#failures-under-load), a killed node cost
one second of over 1 s, and its restart 6 to 15 s of stale answers and refusals.

## Method

An 8-vCPU virtual machine. Three nodes and two routers, each with `GOMAXPROCS=2`, share 6 cores, so a dead node's cores go to the survivors, and a restarted node takes them back. A script
starts the cluster, runs `genswitch bench faults --url ... --documents 60000 --cores N --schedule FILE`, and signals one node 2 s into the build. A killed node is restarted 15 s later. The other faults last 8 s.
Each second's p99 comes from the history, measured from the scheduled time. Every write is followed by probes.

## Changes

One run each, with `--cores 9`. Each row includes those above it, and other work landed between them.

| Change | Worst second after the kill, ms | After the restart | Seconds over 150 ms after the restart | Stale; refused |
| --- | --- | --- | --- | --- |
| Before | 1,238 | 911 | 6 | 225; 300 |
| Election when the connection closes, and a recovering state (2 runs) | 95; 293 | 989; 960 | 8; 6 | 84; 507 and 41; 60 |
| Segment files wait for the log's replay | 58 | 702 | 2 | 0; 0 |
| A node that fails probes ranks behind other suspected nodes | 162 | 218 | 2 | 0; 0 |

**Election.** A process's end closes its connections. Followers then call Raft's `ForgetLeader` and campaign one after another, 200 ms apart. Pre-vote makes a mistake harmless. A paused process closes nothing.

**Recovering.** A started node reports this state until each replica has passed a barrier and indexed its backlog, for at most 30 s. Routers keep it suspected, and leaders keep their groups. I expected this to be the whole fix, and it changed nothing.

**Replay.** The restarted node kept 2 to 3 cores busy for seconds. The store has no log of its own and is flushed every 128 MiB of text, but segments are written every 10 s. So the catalog at the start was
older than the files, their later documents did not count, and both generations indexed them again. A generation whose files are ahead now attaches them when the replay reaches their last text. Flushing the store every 10 s
would have done the same, at the price of constant compactions; it was not built.

**Ranking.** A router suspects a node for 200 ms when a hedge overtakes it. With both survivors suspected, the recovering node was the least loaded of three equals. That explanation comes from reading the code; the run after the change agrees with it.

## Results

Commit 9e3fe6b, three runs each, with `--cores 10`: 750 queries, 312 edits and 37 permission changes a second. The cores were 50 to 65% busy before the build, which takes the rest; the capacity itself
was not measured. No run had a violation or a failed request. A run has 42,000 to 66,000 requests.

| Fault | Worst second's query p99, ms | Seconds until it is under 150 ms | Refused | Stale |
| --- | --- | --- | --- | --- |
| Killed | 34; 94; 105 | 0 | 0 | 0 |
| Restarted | 110; 181; 63 | 0; 1; 0 | 0 | 0 |
| Paused | 1,548; 1,611; 1,530 | 2; 2; 1 | 0 | 29; 2; 0, when it resumes |
| Stopped for 180 ms of every 200 | 1,433; 1,160; 1,295 | 3; 2; 2 | **1,100; 137; 299** | 0; 17; 13 |

One resumption cost another second of 159 ms. An earlier run of the pause had 48 refusals.

The slow node is worse than it was: 0.15 to 0.17 s and no refusal, at a lower rate. The likely cause is that a leader now yields only after its delays add up to a second, which
[keeps large clusters from transferring leaderships in every burst](coordination.md). Until then the waiting requests fill the routers' limits, and its edits took up to 2.6 s. I did not isolate that.

## Restarting a node with 5 million documents

    genswitch bench rebuild --profile standard --cores 6 --nodes 3 --documents 5000000 --mean-bytes 200 --traffic-cores 2 --warm-up 5s --serve 2s --restart

With two generations, and the files in the page cache, the node was healthy and current **17.4 s** after the kill (one run, `GOMAXPROCS=2`), against a target of 10 s. It started to listen after about 11 s. The same node,
killed again without traffic, had recovered after 15.1 s with 2 processors, 8.5 s with 4 (twice), and 5.3 and 5.2 s with 8.

Loading the catalog is 93% of the first 11 s, at 4 µs a document: 30% interns the principals of ACLs, which is cache misses, and 24% iterates Pebble. A stored image of the catalog would remove most of it.

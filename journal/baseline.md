# The baseline

Commit `26adbeecd398f59a18da2197ee3e5c204e0f4ee0` is the first that runs the whole main job on real
processes with no violation. Later versions are measured against its binary:

```sh
git worktree add ../baseline 26adbee && (cd ../baseline && CGO_ENABLED=0 go build -o genswitch ./cmd/genswitch)
genswitch bench rebuild --profile standard --binary ../baseline/genswitch
```

It is the real architecture without tuning: every replica builds for itself, on half of its cores at
normal priority; texts are in Pebble with value separation; every call is a unary RPC.

## The qualifying runs

Both ran on a 32-core machine at a load average of 130 to 320 from other work, so they show that
the answers are right under severe starvation, and nothing about speed. `docs/development/benchmarks.md` has the
baseline's figures from an idle machine.

| Run | Checks | Violations | Create to cutover | Worst 10 s query p99 | Stale, refused or failed |
| --- | --- | --- | --- | --- | --- |
| `standard`, 10.1 GB | 24,725,118 | 0 | 253 s (1.67 MB/s per core) | 16.2 s | 8.4% |
| Real text, 342 MB | 2,382,840 | 0 | 13.6 s (1.05 MB/s per core) | 0.79 s | 0.003% |

Both broke the latency guards, so neither has a rebuild rate.

## A false alarm on the way

The first run above 100,000 documents reported 5,296 violations: lost writes, and hits that their
organization did not have. All were in two organizations, and each "lost" document had a "foreign"
twin. The server was right. The workload mapped an ID to its document through XXH3 seeded with the
organization's index, and for inputs of up to 8 bytes XXH3 mixes the seed in by XOR, so `t-115514` in
one organization and a neighboring ID in another had the same hash. Smaller corpora have shorter IDs
and did not collide. The lesson was applied to the gate, whose digests use no seeded hash.

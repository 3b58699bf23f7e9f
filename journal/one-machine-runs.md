# The `standard` profile against 0.1.0

Every run of four series, in execution order. 0.1.0 is commit 3b1351c.

- The median rebuild rate is 1.42 times that of 0.1.0 in series 1 (25.5 against 18.0 MB/s per core) and 1.23 times in series 4
  (18.5 against 15.0), which has the latest commit and a contended host. **The target of 30 is missed:** two of seven runs reached it.
- All 12 runs of the new code under traffic kept every guard, with no violation and no stale, refused or failed request.
- The live load takes 6.2 to 6.9 cores, against 7.8 or more; the target is 4. A generation takes 0.35 of the text, against 0.46.
- Two figures are worse: query p99 before the build (17 against 13 ms), and the rollback (44 to 90 against 9 to 14 ms).

## Method

Each series had a new, otherwise idle virtual machine with 32 AMD EPYC vCPUs (no AVX-512 VBMI2) and 128 GiB, on a shared host. One
commit's rate varies by a factor of 1.4 within a series, so series cannot be compared, and a single run is only an indication.

    CGO_ENABLED=0 go build -o genswitch ./cmd/genswitch
    ./genswitch bench rebuild --json --profile standard --warm-up 15s --serve 5s [OPTIONS]

In series 1 and 4, each commit ran its own harness. A script read `/proc` and the disk's counters once a second, and timed an
`fdatasync` of an unrelated 4 KiB file every 20 ms. Cores are listed as nodes + workers + routers. Query p99 is the worst 10 s window's,
for all organizations and then for the largest. Sync is the longest unrelated sync during the build and the gate. An asterisk marks a
raw rate: the run broke a guard. No run of either version had a stale, refused or failed request under traffic.

## Series 1: e66eac8

| Commit | Seed | Rate | Build, gate (s) | Query p99 (ms) | Revocation p99, sync (ms) | Cores before | Cores in the build | Idle | Load (MB/s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e66eac8 | 2647736973 | 22.2 | 18.0, 1.0 | 29, 42 | 23, 13 | 5.5 + 0.5 + 0.9 | 9.7 + 10.0 + 1.5 | 2.7 | 162 |
| 3b1351c | 1739481190 | 20.1 | 19.8, 1.2 | 28, 58 | 25, 42 | 6.1 + 0.1 + 1.6 | 10.6 + 10.3 + 2.2 | 0.8 | 152 |
| e66eac8 | 3860119654 | 25.5 | 15.4, 1.1 | 24, 38 | 22, 31 | 5.4 + 0.2 + 0.9 | 9.2 + 10.8 + 1.3 | 2.2 | 166 |
| 3b1351c | 3288142503 | 18.0 | 22.3, 1.2 | 24, 45 | 32, 51 | 6.2 + 0.1 + 1.6 | 10.5 + 9.4 + 2.1 | 1.7 | 134 |
| e66eac8 | 2745120301 | 30.5 | 12.9, 1.0 | 28, 41 | 20, 16 | 5.5 + 0.3 + 0.9 | 9.3 + 12.3 + 1.1 | 1.1 | 179 |
| 3b1351c | 3144393485 | 16.3 | 25.1, 0.8 | 21, 36 | 30, 40 | 6.3 + 0.1 + 1.6 | 10.5 + 8.6 + 2.1 | 2.5 | 129 |

`perf record -a -g -F 49` sampled the first run's build and the third run's warm-up. Shares of CPU time, some of which overlap:

| Processes | Shares |
| --- | --- |
| Workers in the build | Writing terms 34%, analysis 26%, impacts 14%, zstd 13%, page faults 6%. `collectFieldsAVX2` is the top symbol, at 11%. |
| Nodes in the build | Serving calls 30%, `Writer.ReadFrom` (probably the segment copy) 17%, the gate's audit 4% |
| Nodes before it | Serving calls 46%, ranking 16%, reading hits' texts 11%, reading frames 10%, applying entries 7%, indexing edits 6% |

The gate's second is now about 6% of the job, and a third or more of the cores are idle in the job's last two seconds.

## Series 2: variants at 940e037

| Options | Seed | Rate | Build, gate (s) | Query p99 (ms) | Revocation p99, sync (ms) | Cores before | Cores in the build | Idle | Index / text |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--traffic helpdesk` | 2612400804 | 19.9 | 20.0, 1.2 | 34, 44 | 24, 40 | 6.3 + 0.2 + 1.0 | 10.9 + 9.8 + 1.6 | 1.5 | 0.35 |
| `--temp-dir /dev/shm` | 1030979310 | 32.6 | 12.1, 0.8 | 21, 33 | 12, 9 | 5.0 + 0.2 + 0.9 | 9.0 + 13.0 + 1.1 | 0.9 | 0.35 |
| `--scheme english` | 1447570895 | 16.5 | 24.5, 1.0 | 36, 69 | 27, 12 | 5.6 + 0.3 + 0.9 | 9.7 + 10.6 + 1.4 | 2.1 | 0.50 |
| `--scheme technical` | 1454539299 | 12.7 | 32.2, 0.9 | 47, 77 | 79, 189 | 5.5 + 0.2 + 0.9 | 7.7 + 7.6 + 1.0 | 7.5 | 0.48 |
| `--scheme multilingual` | 883747487 | 27.0 | 14.7, 1.0 | 23, 31 | 30, 52 | 5.2 + 0.4 + 0.9 | 9.5 + 11.4 + 1.2 | 1.6 | 0.36 |
| `--traffic helpdesk`, `--binary` of 3b1351c | 3895882846 | 13.4* | 25.4, 1.0 | 149, **226** | 36, 101 | 10.5 + 0.1 + 1.7 | 13.6 + 7.5 + 2.2 | 0.7 | 0.46 |
| None | 2393224147 | 33.8 | 11.6, 0.9 | 20, 33 | 23, 21 | 5.4 + 0.3 + 0.9 | 8.7 + 12.6 + 1.0 | 1.6 | 0.35 |

On tmpfs the cores limit the build, and the target of 40 is missed. `perf` sampled the first run's warm-up. The clock of 0.1.0's run
includes 5 s until its latency recovered. Seven of its 406 compared answers differed from today's reference, as expected after the
change of the query syntax; only the examples for the query `04:05:04` were read.

The real-text runs of this series did not start: the corpus file was missing, probably because its builder had a timeout of 170 s.
Real text under traffic remains unmeasured.

## Series 3: real text without traffic at 998e368

342 MB, with `--corpus FILE --no-traffic --warm-up 1s --serve 1s --binary BINARY`, alternating. No run had a violation.

| Cluster | Commit | MB per CPU-second (target 60) | Seconds | Index / text | Seeds |
| --- | --- | --- | --- | --- | --- |
| `--cores 7 --nodes 3` | 998e368 | 37.2; 46.6; 48.0 | 1.53; 1.35; 1.32 | 0.37 | 3061224841, 1910991233, 3052859958 |
| | 3b1351c | 27.7; 31.8; 31.5 | 1.75; 1.65; 1.65 | 0.50 | 249086631, 1257460101, 3721759413 |
| 24 cores, 6 nodes | 998e368 | 29.4; 36.6; 40.2 | **1.45; 1.34; 1.10** | 0.38 | 1919387028, 1290555660, 2090965622 |
| | 3b1351c | 13.8; 21.7; 19.0 | 1.34; 0.90; 1.02 | 0.50 | 3252432226, 3844769318, 775177114 |

On 24 cores, this small build takes half the CPU time of 0.1.0, but more wall time.

## Series 4: 348fbe5

The host was contended: steal time during the builds was 1.6, 3.2, 0.3, 0.3, 0.6 and 1.0 cores, against at most 0.5 in series 1 and 2.
The second run lost 6.1 cores in its warm-up, so its broken guards say little about 0.1.0.

| Commit | Seed | Rate | Build, gate (s) | Query p99 (ms) | Revocation p99, sync (ms) | Cores before | Cores in the build | Idle | Load (MB/s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 348fbe5 | 120165778 | 16.8 | 24.0, 1.2 | 82, 107 | 68, 31 | 5.6 + 0.1 + 1.0 | 8.7 + 7.9 + 1.6 | 4.7 | 106 |
| 3b1351c | 1219189685 | 7.4* | 55.8, 1.3 | **203, 286** | 78, 67 | 10.4 + 0.1 + 2.4 | 11.1 + 5.2 + 2.4 | 3.0 | 84 |
| 348fbe5 | 665958701 | 18.5 | 21.8, 1.0 | 25, 40 | 94, 157 | 5.0 + 0.3 + 0.9 | 7.6 + 7.2 + 1.2 | 7.6 | 109 |
| 3b1351c | 2259085399 | 16.0 | 25.6, 0.8 | 21, 32 | 29, 41 | 7.1 + 0.1 + 1.8 | 10.2 + 7.8 + 2.1 | 3.6 | 103 |
| 348fbe5 | 1411149988 | 23.0 | 17.5, 0.9 | 38, 56 | 38, 28 | 5.6 + 0.3 + 0.9 | 8.3 + 8.9 + 1.4 | 4.8 | 95 |
| 3b1351c | 2525515591 | 15.0 | 27.0, 1.0 | 34, 59 | 43, 131 | 6.4 + 0.1 + 1.6 | 10.1 + 7.5 + 2.0 | 3.7 | 94 |

## Open questions

- **Does the disk budget back off too far?** In the `technical` run and the third run of series 4, writes fell from about 800 MB/s to
  110–300 MB/s for the last 14 and 6 s of the build, with about 16 cores idle. Syncs peaked at 189 and 157 ms, and revocation p99 stayed
  under 100 ms. Neither the controller's state nor the disk's capacity at that time was recorded.
- **Is series 4 slower only because of its host?** Both versions left more cores idle there. No series compared 348fbe5 with 940e037,
  so a regression between them is not excluded.
- **Are the stalls of writes gone?** 0.1.0 did not stall on these machines either, so these runs do not show it.

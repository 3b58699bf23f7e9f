# Why did CI fail on a commit that had passed?

90f05a63 passed `.ci/run` in 2,045 s. An hour later, on the same virtual machine, 30 tests of `internal/node` timed out under the race detector. A node took up to 78 s to start.

## Cause

The host had become busy: under load, `vmstat` showed 37 to 72% steal time. The race detector reads a page of its shadow memory before it writes it, so the write replaces the shared zero page.
The kernel then interrupts every core that runs a thread of the process, and waits for all of them. With 32 running threads, one of those virtual cores is nearly always descheduled.
`perf` put 21% of the samples in `smp_call_function_many_cond` below `do_wp_page`. Timeouts and retries then added goroutines, and so more shadow memory.

Wrong guesses: slow first touches of a restored machine's memory (1.1 GB/s in one thread), and calls of `mmap` (2,000 for one test).

| `internal/node` with `-race`, one run each beside other tests | Result | Wall time | System time | Peak memory | Page faults |
| --- | --- | --- | --- | --- | --- |
| 32 threads and parallel tests | 26 tests failed | 319 s | 672 s | 17.2 GB | 9.7 million |
| `GOMAXPROCS=4` | Passed | 131 s | 62 s | 2.2 GB | 1.5 million |

## Changes

- `.ci/run` gives each process of the race detector at most four cores. No test's limit changed.
- Two tests assumed a fast machine. That of the estimate's accuracy met the product's timeout for samples, and the benchmark read a ready generation's size once, while every node missed the survey.
- `checks/known_bugs/run.py` starts fewer cases at once while few cores are idle.
- A case that compares a latency, a rate or a peak of memory with a limit has `measures_speed`. If it fails with over 20% steal time, it is reported as inconclusive, with its output.
  For example, `tls_handshakes_sustain_overload` offers a fixed rate, which half a core cannot serve. **On such a machine these cases can pass, but cannot fail CI.** That is a weaker check, and also covers a crash during such a case. They are not repeated, and their limits are unchanged.
  Two of them compare memory, since a starved garbage collector raised the peak of `long_query_memory` to 115 MB of its 100. A second reader of the change did not accept that for memory, and it was kept.

Scaling each limit by the steal time would have changed what the cases check. Repeating a failed case would also hide intermittent leaks.

That exception [has since been removed](ci-duration.md): such cases run in `.ci/full`, where each failure counts.

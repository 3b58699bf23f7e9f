# One unexplained failure beside a throttled node

`bench.TestScriptContinuesAfterInvalidAndCanceledSteps` failed once, on a machine with a load average above 50. Its step `impair 1s throttle` reported an error, which the test did not print.

| Attempt | Result |
| --- | --- |
| 192 throttling steps, and 144 beside 24 busy loops on their two cores | No failure |
| The test itself, 243 times | No failure. Some runs seemed to hang, but they shared four of the test harness's machine-wide slots among twelve processes. |
| Its script without the harness, 431 times, at load averages of up to 115 | No failure |

The first guess, an outage of a minute, came from the test's 84 s. That time includes the wait for a slot, so it shows nothing.
Another guess is a search that got 429, which the Go client retries only within its budget. It is unconfirmed.

The test's limits are unchanged. It now prints its steps and the probe's first error.

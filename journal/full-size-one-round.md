# One round, early readers and cheaper writes at full size

## Question

The [last run](full-size-witnesses.md) broke both guards of latency in a build at the full load. Since then a split organization is searched in one round under any load, readers come before a surge, and writes send fewer messages.
Does the full load now hold through a job, also for the largest organization? If not, which stage and which machines set the p99? The layout, the fan-out and the share of slow machines exist only at the full size.

# Witnesses, cheaper paragraphs and delegated builds at full size

## Question

On [24 machines](quarter-size-runs.md), serving at the full load holds every guard, and a build breaks that of the largest organization. At the full size that organization has twice the partitions, and three times the queries.
With default settings, does the load reach a good layout, do readers arrive in time, which share of the load holds through a whole job, and at which rate? Smaller clusters lack that fan-out, and the hosts' stalls of 120 machines.

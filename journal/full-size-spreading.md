# Spreading, tables and one round at full size

## Question

dabfccc8 left the p99 of 150 ms between a quarter and half of the load on `large`. Since then, routers spread a hot organization, partitions are larger and get readers, a split organization is searched in one
round with a table of statistics, and a build's disk budget and gate no longer follow the slowest machine. Which share of the load holds now, how long does the job take, and what sets both?
One machine cannot show 100 routers choosing at once, or the tail over 100 noisy machines.

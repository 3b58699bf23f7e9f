# How do the test machines stall?

## Question

Machines of the full-size runs lose up to 5 of their 8 cores to their hosts, also while only one is busy. Does the host stop a whole machine or single cores, and does a thread that stays busy
wait less than one that sleeps often? That decides whether routers and load generators should use few busy threads or many idle ones. Only those machines can show it, and twelve give a few slow ones.

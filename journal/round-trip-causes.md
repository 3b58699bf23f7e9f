# What slows a plain round trip under the full load?

## Question

[On 100 machines](full-size-witnesses.md), the p99 of a plain round trip was 20 ms at half of the load, 30 at all of it, and 60 in a build. No query can be faster than two of them.
Which part of a build causes that: its workers, its copies, its writes, or its first touches of memory? And does the priority or the time slice of the node's threads change it?
Only machines with that network and those hosts can tell. The effect is local to a machine, so 15 servers with a full machine's data and load suffice.

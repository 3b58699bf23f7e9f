# Runs at a quarter of the size

## Question

Paragraphs, position lists and the workers of a build have become cheaper on one machine, and late partitions now delegate units. At the full load of each machine, what takes the CPU time now, and what makes the slowest 1%?
Stolen cores, the tunnel and delegation among copysets show only on separate machines. The profile `quarter` has a machine's data and load of `large` for a quarter of the cost.

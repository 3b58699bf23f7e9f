# What does a build cost a machine?

## Problem

In [the third run at full size](full-size-witnesses.md), a build added about 85 core-seconds to each machine, for 3.4 GB of text and 4.1 GB of files. The node's part has the priority of requests.
This is that part, from the profiles of all nodes 5 s into the last build, scaled to 4.1 GB.

| Work of the node | Core-seconds | Change |
| --- | --- | --- |
| First touches of the index cache | 6.8 | A reserve of pages |
| Sending | 3.9 | |
| Receiving and decrypting | 2.9 | |
| Finding the documents of new segments in the catalog | 2.7 | Batches |
| Writing to the page cache; syncing and dropping it | 1.3; 1.4 | |
| Reading, verifying and copying into the index cache | 1.0 | |
| Listing a unit's texts | 0.8 | A prefetch |

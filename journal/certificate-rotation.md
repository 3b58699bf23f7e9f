# Rotating the internal certificate

**Problem.** All processes share one certificate, whose authority's key is discarded. Replacing it meant stopping the cluster, and it invalidated every token, since their secret was derived from the TLS key.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do old and new processes connect? | Three steps: trust both authorities, present the new certificate, distrust the old one. Adjacent steps are compatible. | Cross-signing would take two steps, but needs the discarded key. Keeping that key would not help after a leak. |
| Who distributes the files? | The operator. Processes read them every second, and export a fingerprint. | The control group, which would send the new key to whoever holds the old one, and cannot write a mounted Secret. |
| What happens to open connections? | Those of a distrusted authority are closed. | Leaving them open gives a leaked key access for as long as it sends keepalives. |
| What signs tokens? | The first TLS key, in a file of its own. | A new key at each rotation, which ends every token at once. After a leak the operator must do that anyway. |

In the drill, five processes rotate while two clients write and search, and three then restart. No request failed. In three runs, the slowest write took 99, 129 and 41 ms, and the slowest search 78, 100 and 38 ms.
All connections of a cluster reopen within about a second at the last step. That has not been run with hundreds of routers.

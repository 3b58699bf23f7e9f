# How does a load balancer find a slow router?

## Problem

Only the Go client measures routers. Behind a load balancer, a router that runs a third of the time passes every readiness check, and keeps its share of the requests.

## Options

| Option | Outcome |
| --- | --- |
| Fail the check above a fixed stall share or latency | Rejected: an overload or a slow cluster would fail all routers at once, and so cause an outage. |
| Compare the router with the nodes | Rejected: all routers can be slower than all nodes. |
| Leave that case to the balancer, with a fallback backend | Rejected: a configuration without it would be unsafe. |
| **Compare it with the median router,** through one node's memory | Chosen. At most half of the routers that call one node can exceed their median. Without an answer the check passes. |
| Make plain `/readyz` fail | Rejected: imports and backups read the cluster ID from it. The check is `/readyz?check=speed`. |

The signal is the lateness of a 10 ms timer, since the latency of searches also depends on the nodes. It misses a slow network, which `balance leastconn` partly covers. A router measures only for a minute after
a check, and then makes one call a second.

## Result

`TestHAProxyLeavesAStallingRouterAndReturnsToIt` runs HAProxy 2.6 with the shipped configuration. The p99 behind HAProxy was not measured.

## Removed

The check was deleted with its package, 176 lines and a service between routers. Its gain was never measured, and it could [remove every router](bugs/speed_check_removes_all_routers.md) in a flood.
`balance leastconn` remains, so a stalling router keeps more traffic than the check left it. `/readyz` still accepts the parameter, since refusing it would fail every router behind an existing configuration.

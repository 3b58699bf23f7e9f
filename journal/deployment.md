# The container file and the systemd units

Both had only been read and analyzed. The test machine has no image registry, and systemd is not its init process.

| Part | What ran | Result |
| --- | --- | --- |
| `podman build` 4.3.1, with locally made stand-ins for both base images | Up to the first `RUN` | `crun` refused: "cgroups in hybrid mode not supported". No container has run. |
| The build stage's commands, on the host, in a directory with only the paths that it copies | All | A static binary that prints the given version. |
| The final stage, on a stand-in base, with that binary | All | A 53 MB image with user 65532, the entry point, and `/var/lib/genswitch` owned by that user. |
| `systemd-analyze verify` | Both units | No finding. |
| Each unit's `ExecStart`, with the shipped environment file at loopback addresses, as an unprivileged user without capabilities | `init`, an import over TLS, a rebuild with cutover, metrics, SIGTERM, a restart at another address, an export | All worked. SIGTERM exits with 0 and a wrong flag with 2, as the restart policy assumes. |

Still untested: the real base images, a running container, and the units' sandboxing and restarts under systemd.

## One node at a new address

A container often restarts at another address. A node registered its address by calling the control group at the addresses in the map, so a sole node called its own old
address for ever. A node that leads the control group, or is its only member, now calls its new address. `TestNodeRestartsAtNewAddress` failed before with one node,
and passed with three.

## The Helm chart

| Question | Options | Choice |
| --- | --- | --- |
| How a node learns its zone | A StatefulSet for each zone works on any Kubernetes, but all three would update at once and take a majority down. An init container that reads the machine's labels needs a cluster role and a second image. | One StatefulSet, and the pod's own zone label, which needs Kubernetes 1.35. |
| When a node is available | An open port lets an update continue while replicas still catch up. A readiness probe on the whole cluster would make every node unready when one fails, and survey all nodes from each. | A startup probe with the runbook's check, so it runs only after a start. `node check` is that check without a router, a token or the API's certificate. |
| Who runs `init` | A hook or a Job would also initialize empty disks after a loss, and needs the right to write the Secret. | The operator, once. |

The manifests were validated by kube-apiserver 1.34.3, the newest that was at hand, with no kubelet. The test first shows that it refuses a misspelled field and a privileged container.

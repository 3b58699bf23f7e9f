"""Two nodes die that share a partition. Each of their other partitions has a majority, and must get a replacement replica.

With --control, only one of them dies.
"""
import itertools
import shutil
import sys
import traceback

from local_cluster import Cluster, log_event, poll_until, start_cluster

# The controller deliberately replaces nothing while a quarter of the nodes are down.
NODE_COUNT = 9


def list_replica_addresses(cluster: Cluster) -> list[set[str]]:
    return [{replica["address"] for replica in partition["replicas"]} for partition in cluster.require_success("GET", "/v1/cluster")["partitions"]]


def reinitialize_cluster(cluster: Cluster) -> None:
    """Only `init` has --dead-node-timeout."""
    for process in cluster.nodes + cluster.routers:
        process.stop_process()
    for node in cluster.nodes:
        shutil.rmtree(node.get_flag("--data-dir"))
        node.start_process()
    exit_code, output = cluster.run_command("init", "--join", cluster.nodes[0].get_flag("--join"), "--credentials", f"{cluster.directory}/credentials",
                                            "--partitions", str(NODE_COUNT), "--dead-node-timeout", "10s")
    assert exit_code == 0, output
    cluster.routers[0].start_process()
    assert cluster.wait_until_healthy()


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", str(NODE_COUNT), "--routers", "1") as cluster:
        reinitialize_cluster(cluster)
        placements = list_replica_addresses(cluster)
        [control_row] = [line.split() for line in cluster.run_command("cluster")[1].splitlines() if line.startswith("control ")]
        nodes = {node.get_flag("--listen"): node for node in cluster.nodes}
        pair = next((first, second) for first, second in itertools.combinations(reversed(nodes), 2) if first not in control_row
                    and {(True, True), (True, False), (False, True)} <= {(first in addresses, second in addresses) for addresses in placements})
        dead_addresses = set(pair[:1] if is_control else pair)
        for address in dead_addresses:
            nodes[address].stop_process()
        is_replaced = poll_until(lambda: all(len(addresses & dead_addresses) != 1 for addresses in list_replica_addresses(cluster)), 60)
        log_event(cluster.run_command("cluster")[1])
        return "is_replaced=True", f"is_replaced={is_replaced}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

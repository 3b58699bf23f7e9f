"""A node is down for 27 s, runs for 30 s while the control group has no majority, and stops again. Its timeout of 30 s must start anew.

--control leaves out the first outage of the node.
"""
import sys
import time

from zoned_cluster import poll_until, run_in_private_network, start_cluster


def main():
    with start_cluster(6, 1, "--partitions", "6", "--dead-node-timeout", "30s") as cluster:
        cluster.create_orgs(100)
        members = [cluster.find_node(replica["address"]) for replica in cluster.get_status()["control"]["replicas"]]
        node = next(node for node in cluster.nodes if node not in members)
        if "--control" not in sys.argv:
            node.stop_process()
            time.sleep(27)
        for member in members[1:]:
            member.stop_process()
        time.sleep(1)
        if "--control" not in sys.argv:
            node.start_process()
        time.sleep(30)
        assert next(entry["healthy"] for entry in cluster.get_status()["nodes"] if entry["address"] == node.address)
        node.stop_process()
        stop_time = time.monotonic()
        for member in members[1:]:
            member.start_process()
        assert poll_until(lambda: len(cluster.get_status()["nodes"]) == 5, 90)
        elapsed_seconds = time.monotonic() - stop_time
    print(f"expected: retired after 30 s or more; actual: after {elapsed_seconds:.1f} s")
    return 0 if elapsed_seconds >= 30 else 1


run_in_private_network(main)

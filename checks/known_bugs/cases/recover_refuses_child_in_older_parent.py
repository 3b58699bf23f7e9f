#!/usr/bin/env python3
"""`recover` refuses a child whose keys survive only in a disk from before the split, if a later replica of the parent survives too.

With --control, the disk is copied after the split.
"""
import sys
import time
import traceback

from local_cluster import log_event, poll_until, start_cluster


def get_address(node):
    return node.get_flag("--listen")


def get_status(cluster):
    return cluster.require_success("GET", "/v1/cluster")


def find_voters(cluster, group):
    addresses = {replica["address"] for replica in group["replicas"]}
    return [node for node in cluster.nodes if get_address(node) in addresses]


def wait_until_balanced(cluster):
    """Wait until the cluster is healthy and its map has not changed for 3 s."""
    for _ in range(30):
        map_version = get_status(cluster)["map_version"]
        time.sleep(3)
        status = get_status(cluster)
        if status["healthy"] and status["map_version"] == map_version and not status.get("move_count"):
            return status
    raise TimeoutError("the placement did not settle within 90 s")


def run_scenario(is_control: bool) -> tuple[object, str, bool]:
    with start_cluster("--nodes", "4", "--routers", "1", "--partitions", "1") as cluster:
        for index in range(8):
            cluster.put_document(f"d{index}", 1, "ticket")
        expected = cluster.summarize_search()

        def save_disks() -> None:
            for node in cluster.nodes:
                node.save_disk()
                assert cluster.wait_until_healthy()

        first_voters = find_voters(cluster, wait_until_balanced(cluster)["partitions"][0])
        if not is_control:
            save_disks()
        assert cluster.run_command("org", "split", "acme", "--partitions", "2")[0] == 0
        parent_voters, child_voters = (find_voters(cluster, group) for group in wait_until_balanced(cluster)["partitions"])
        assert parent_voters != child_voters
        if is_control:
            save_disks()
        restored_node = next(node for node in child_voters if node in first_voters and node in parent_voters)
        for node in child_voters:
            node.stop_process()
        restored_node.restore_disk()
        restored_node.start_process()
        time.sleep(5)
        exit_code, output = cluster.recover_without(*(node for node in child_voters if node is not restored_node))
        log_event(exit_code, output.splitlines()[-1])
        poll_until(lambda: cluster.summarize_search() == expected, 10)
        actual = cluster.summarize_search()
        return expected, f"recover exited with {exit_code}, then {actual}", actual == expected


if __name__ == "__main__":
    try:
        expected, actual, is_correct = run_scenario(is_control="--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if is_correct else 1)

#!/usr/bin/env python3
"""Two disks that are restored across reboots silently undid a revocation that only they held, through the router that had acknowledged it.

With --control, one of the machines does not reboot, and its mark stops the partition.
"""
import sys
import traceback

from local_cluster import poll_until, start_cluster


def run_scenario(is_control: bool, restarts_router: bool) -> tuple[str, object, bool]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("revoked", 1, "ticket")
        *restored_nodes, lagging_node = cluster.nodes
        for node in restored_nodes:
            node.save_disk()
            assert cluster.wait_until_healthy()
        lagging_node.stop_process()
        cluster.require_success("PUT", "/v1/orgs/acme/documents/revoked/acl", {"version": 2, "allow": []})
        for node in reversed(restored_nodes):
            node.stop_process()
        for node in restored_nodes[:1] if is_control else restored_nodes:
            node.remove_mark()
        for node in restored_nodes:
            node.restore_disk()
        if restarts_router:
            cluster.routers[0].stop_process()
        for process in cluster.nodes + (cluster.routers if restarts_router else []):
            process.start_process()
        poll_until(lambda: cluster.summarize_search()[0] == 200, 15)
        actual = cluster.summarize_search()
        return "503, or no hit", actual, actual[0] == 503 or actual[-1] == []


def run_case(restarts_router: bool) -> None:
    try:
        expected, actual, is_correct = run_scenario("--control" in sys.argv[1:], restarts_router)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    run_case(restarts_router=False)

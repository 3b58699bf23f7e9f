#!/usr/bin/env python3
"""All replicas of a split's child are lost. A disk from before the split returns, and the parent's group overwrites or removes its replica before `recover` runs.

With --control, the other nodes are lost too, so none can overwrite it.
"""
import sys
import time
import traceback

from local_cluster import log_event, poll_until, start_cluster


def run_scenario(is_control: bool) -> int:
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1") as cluster:
        nodes = {node.get_flag("--listen"): node for node in cluster.nodes}

        def get_voters() -> list[set[str]]:
            assert cluster.wait_until_healthy()
            return [{replica["address"] for replica in partition["replicas"]} for partition in cluster.require_success("GET", "/v1/cluster")["partitions"]]

        for index in range(30):
            cluster.put_document(f"d{index}", 1, "ticket")
        (founders,) = get_voters()
        for address in founders:
            nodes[address].save_disk()
            assert cluster.wait_until_healthy()
        assert cluster.run_command("org", "split", "acme", "--partitions", "2")[0] == 0
        assert poll_until(lambda: len(set.intersection(*get_voters())) <= 1 and not cluster.require_success("GET", "/v1/cluster")["move_count"], 30)
        parent, child = get_voters()
        restored = min(founders, key=lambda address: (address in parent - child, address not in parent))
        lost = (set(nodes) if is_control else child) - {restored}
        log_event(f"founders={founders} parent={parent} child={child} restored={restored} lost={lost}")
        for address in lost | {restored}:
            nodes[address].stop_process()
        nodes[restored].restore_disk()
        nodes[restored].start_process()
        time.sleep(10)
        exit_code, output = cluster.recover_without(*(nodes[address] for address in lost))
        assert exit_code == 0 or "no replica of group" in output, output
        return exit_code


if __name__ == "__main__":
    try:
        recover_exit_code = run_scenario("--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: recover exits with 0; actual: {recover_exit_code}")
    sys.exit(1 if recover_exit_code else 0)

"""Under a limit of 1 GiB, a node with 32 cores loads and rebuilds 1 GB of text. With its workers and its index cache, it must stay within the limit.

Requires user namespaces. With --control, the node has 4 cores.
"""
import os

from local_cluster import log_event, run_case, start_cluster
from memory_grows_with_core_count import load_and_rebuild
from memory_limit_support import LimitedNode


def run_scenario(is_control: bool) -> tuple[int, int]:
    os.environ["GOMAXPROCS"] = "4" if is_control else "32"
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "12") as cluster:
        limited_node = LimitedNode(cluster.nodes[0])
        limited_node.start_process()
        assert cluster.wait_until_healthy()
        load_and_rebuild(cluster)
        log_event(f"peak_mib={limited_node.peak_mib}")
        return 0, len(limited_node.killed_pids)


if __name__ == "__main__":
    run_case(run_scenario)

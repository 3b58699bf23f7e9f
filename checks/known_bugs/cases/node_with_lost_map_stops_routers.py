"""A cluster that serves from restored disks must keep serving when a node returns with a cluster map from before the restore.

That node was added after the disks were copied. The restored cluster has revoked a token. With --control, it returns with an empty disk.
"""
import copy
import shutil
import signal
import socket
import time

from local_cluster import Cluster, Process, log_event, poll_until, run_case, start_cluster
from reboots_hide_second_history import reboot_nodes


def add_node(cluster: Cluster) -> Process:
    node = copy.copy(cluster.nodes[0])
    node.argv, node.log_path = list(node.argv), f"{cluster.directory}/logs/added.log"
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        node.set_flag("--listen", f"127.0.0.1:{reservation.getsockname()[1]}")
    for flag in "--data-dir", "--mark-dir":
        node.set_flag(flag, node.get_flag(flag) + "-added")
    node.start_process()
    cluster.nodes.append(node)
    assert poll_until(lambda: len(cluster.require_success("GET", "/v1/cluster")["nodes"]) == len(cluster.nodes), 30)
    return node


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        copied_nodes, router = list(cluster.nodes), cluster.routers[0]
        cluster.put_document("t-1", 1, "ticket")
        for node in copied_nodes:
            node.save_disk()
            assert cluster.wait_until_healthy()
        later_node = add_node(cluster)
        cluster.build_generation("g2")
        for _ in range(20):
            cluster.require_success("POST", "/v1/tokens", {"role": "search"})
        time.sleep(3)  # The added node stores the last map.
        for process in later_node, router:
            process.stop_process(signal.SIGTERM)
        reboot_nodes(copied_nodes, restores_disks=True)
        router.start_process()
        token = cluster.require_success("POST", "/v1/tokens", {"role": "search"})
        cluster.require_success("DELETE", f"/v1/tokens/{token['id']}")
        assert poll_until(lambda: cluster.summarize_search()[0] == 200, 30)
        if is_control:
            shutil.rmtree(later_node.get_flag("--data-dir"))
        later_node.start_process()
        is_refused = poll_until(lambda: cluster.summarize_search()[0] != 200, 10)
        assert not later_node.has_exited()
        if is_refused:
            time.sleep(3)  # A refusal that ends by itself does not count.
        log_event(result := cluster.summarize_search())
        return 200, result[0]


if __name__ == "__main__":
    run_case(run_scenario)

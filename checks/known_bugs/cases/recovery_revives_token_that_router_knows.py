"""A token stays revoked if a running router knows that, also if the router reaches the cluster only after `recover`.

The only survivor misses the revocation, and returns at a new address. The router finds it through a replacement.
--control keeps the survivor's address, so that the router gives it the revocation before the recovery.
"""
import shutil
import socket

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster


def recover_from_survivor(cluster: Cluster, moves_survivor: bool) -> None:
    """Recover from the first node, which is stopped, and replace the others."""
    survivor, *lost_nodes = cluster.nodes
    for node in lost_nodes:
        node.stop_process()

    if moves_survivor:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            survivor.set_flag("--listen", f"127.0.0.1:{listener.getsockname()[1]}")
    for node in cluster.nodes:
        node.set_flag("--join", survivor.get_flag("--listen"))
    survivor.start_process()
    assert poll_until(lambda: cluster.recover_without(*lost_nodes)[0] == 0, 60)
    for node in lost_nodes:
        shutil.rmtree(node.get_flag("--data-dir"))
        node.start_process()
    assert poll_until(lambda: cluster.summarize_search()[0] == 200, 60)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("ticket", 1, "ticket")
        token = cluster.require_success("POST", "/v1/tokens", {"role": "search"})
        assert poll_until(lambda: cluster.summarize_search(token=token["token"])[0] == 200, 30) and cluster.wait_until_healthy()
        cluster.nodes[0].stop_process()
        cluster.require_success("DELETE", f"/v1/tokens/{token['id']}")
        assert cluster.summarize_search(token=token["token"])[0] == 401
        recover_from_survivor(cluster, moves_survivor=not is_control)
        poll_until(lambda: cluster.summarize_search(token=token["token"])[0] == 401, 10)
        log_event("the revoked token gets", result := cluster.summarize_search(token=token["token"]))
        return 401, result[0]


if __name__ == "__main__":
    run_case(run_scenario)

"""A text is written while one node is stopped, and is then damaged on both other replicas. After its snapshot, that node must finish indexing.

With --control, the text stays intact on one replica.
"""
import secrets
import signal
import time

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster
from unreadable_text_keeps_replica_lagging import flip_bit

HEALTHY_STATES = ["follower", "follower", "leader"]


def list_states(cluster: Cluster) -> list[str]:
    return sorted(replica["state"] for replica in cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"])


def damage_text_behind_stopped_node(cluster: Cluster, damaged_count: int) -> None:
    """Stop the last node, which will need a snapshot, and damage a later text on damaged_count other nodes."""
    *running_nodes, stopped_node = cluster.nodes
    # A replica that lacks over a fifth of its text would copy the segments of a peer.
    cluster.write_bulk([{"op": "put", "org": "acme", "id": f"log-{number}", "version": 1, "body": secrets.token_hex(50)} for number in range(200)])
    cluster.put_document("other", 1, "printer", org="leaving")
    assert cluster.wait_until_healthy()
    time.sleep(1)  # Every replica indexes those texts.
    stopped_node.stop_process(signal.SIGTERM)
    word = secrets.token_hex(12)
    cluster.put_document("damaged", 1, f"ticket {word}")
    # An erasure truncates the log.
    cluster.require_success("DELETE", "/v1/orgs/leaving")
    assert poll_until(lambda: all("removed deleted data" in open(node.log_path).read() for node in running_nodes), 60)
    time.sleep(3)
    for node in running_nodes[:damaged_count]:
        flip_bit(node.get_flag("--data-dir"), word.encode())


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        damage_text_behind_stopped_node(cluster, 1 if is_control else 2)
        cluster.nodes[2].start_process()
        assert poll_until(lambda: set(list_states(cluster)) <= {*HEALTHY_STATES, "indexing"}, 30), list_states(cluster)
        poll_until(lambda: list_states(cluster) == HEALTHY_STATES, 8)
        states = list_states(cluster)
        cluster.require_success("DELETE", "/v1/orgs/acme/documents/damaged?version=2")
        assert poll_until(lambda: list_states(cluster) == HEALTHY_STATES, 30), "the delete has not ended the state"
        log_event("the replicas are healthy after the delete")
        return HEALTHY_STATES, states


if __name__ == "__main__":
    run_case(run_scenario)

"""One text of a small partition is damaged on every replica, and the three disks are then replaced in turn. Other documents must stay searchable.

With --control, no text is damaged.
"""
import secrets
import shutil
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster
from unreadable_text_keeps_replica_lagging import flip_bit


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        word = secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {word}")
        for org in ("acme", "shop"):
            cluster.put_document("other", 1, "printer", org=org)
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)  # It flushes its store and its segments.
            node.start_process()
            assert cluster.wait_until_healthy()
        for node in [] if is_control else cluster.nodes:
            flip_bit(node.get_flag("--data-dir"), word.encode())

        def list_replicas() -> list[dict[str, str]]:
            return cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"]

        def search_orgs() -> list[tuple[object, ...]]:
            return [cluster.summarize_search("printer", org=org) for org in ("acme", "shop")]

        expected = search_orgs()
        assert all(result[-1] == [("other", 1)] for result in expected), expected
        for node in cluster.nodes:
            former_ids = {replica["node_id"] for replica in list_replicas()}
            node.stop_process(signal.SIGTERM)
            shutil.rmtree(node.get_flag("--data-dir"))
            node.start_process()

            def is_replaced() -> bool:
                replicas = list_replicas()
                return len(replicas) == 3 and {replica["node_id"] for replica in replicas} != former_ids and all(
                    replica["state"] in ("leader", "follower", "indexing") for replica in replicas)

            assert poll_until(is_replaced, 30), list_replicas()
            cluster.wait_until_healthy(5)
            log_event([replica["state"] for replica in list_replicas()], search_orgs())
        poll_until(lambda: search_orgs() == expected, 10)
        return expected, search_orgs()


if __name__ == "__main__":
    run_case(run_scenario)

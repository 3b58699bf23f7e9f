"""A page of the feed without a snapshot must be answered within 10 s if it gets 503, also if no replica answers after a second fault.

One partition has no majority for 5 s. As it returns, all replicas of another one pause. --control has only the second fault.
"""
import itertools
import signal
import threading
import time

from feed_page_fails_after_ten_seconds import MAX_SECONDS, signal_nodes
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "2") as cluster:
        cluster.write_bulk([{"op": "put", "org": f"org{index}", "id": "d", "version": 1, "body": "ticket"} for index in range(100)])
        assert cluster.wait_until_healthy()
        nodes = {node.get_flag("--listen"): node for node in cluster.nodes}
        replica_nodes = {partition["id"]: [nodes[replica["address"]] for replica in partition["replicas"]] for partition in cluster.require_success("GET", "/v1/cluster")["partitions"]}
        first_id, second_id = next((first, second) for first, second in itertools.combinations(replica_nodes, 2) if not set(replica_nodes[first]) & set(replica_nodes[second]))
        first_pair = replica_nodes[first_id][:2]
        # The page must close the second partition up to the last change, which it can read only after the first fault.
        assert any(int(cluster.put_document("d", 2, "ticket", org=f"org{index}")["position"][-8:], 16) == first_id for index in range(100))

        def start_second_fault() -> None:
            signal_nodes(replica_nodes[second_id], signal.SIGSTOP)
            signal_nodes(first_pair, signal.SIGCONT)

        timer = threading.Timer(5, start_second_fault)
        if is_control:
            start_second_fault()
        else:
            signal_nodes(first_pair, signal.SIGSTOP)
            timer.start()
        start_time = time.monotonic()
        status, response = cluster.send_request("GET", "/v1/changes?after=", timeout_seconds=60)
        duration = time.monotonic() - start_time
        timer.cancel()
        log_event(status, f"after {duration:.1f} s", response.get("detail"))
        assert status == 503, status
        return "within 10 s", "within 10 s" if duration < MAX_SECONDS else f"after {duration:.1f} s"


if __name__ == "__main__":
    run_case(run_scenario)

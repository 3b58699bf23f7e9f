"""`recover` must restore a split's child from a lagging voter, even if a reader of the parent survives too.

A hot partition has three voters and a reader. One voter is down during a split, and returns with its current disk.
The other two voters are lost. --control sends no reads, so that there is no reader.
"""
import subprocess
import sys
import threading
import time

from zoned_cluster import log_event, poll_until, run_in_private_network, start_cluster

DOCUMENT_COUNT = 8


def run_scenario():
    with start_cluster(4, 1, "--partitions", "1", "--hot-reads-per-second", "5") as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"d{index}", "version": 1, "body": "ticket", "acl": {"version": 1, "allow": ["everyone"]}}
                            for index in range(DOCUMENT_COUNT)])

        def get_partition():
            return cluster.get_status()["partitions"][0]

        def send_reads():
            while not stop_event.wait(0.005):
                cluster.send_request("POST", "/v1/orgs/acme/search", {"query": f"ticket OR w{time.monotonic_ns()}", "user": "ann"}, timeout_seconds=1)

        def count_hits():
            return len(cluster.search_org("acme", timeout_seconds=5)[1].get("hits", []))

        *lost_nodes, lagging_node = voters = [cluster.find_node(replica["address"]) for replica in get_partition()["replicas"]]
        stop_event = threading.Event()
        if "--control" not in sys.argv:
            threading.Thread(target=send_reads, daemon=True).start()
            assert poll_until(lambda: get_partition().get("readers"), 90), get_partition()
        log_event("voters:", voters, "readers:", get_partition().get("readers"))
        time.sleep(1)
        lagging_node.stop_process()
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 2})
        time.sleep(1)
        stop_event.set()
        for node in lost_nodes:
            node.stop_process()
        lagging_node.start_process()
        for _ in range(2):
            time.sleep(5)
            result = subprocess.run([cluster.binary, "recover", *cluster.common_flags, "--lost", ",".join(node.address for node in lost_nodes), "--accept-data-loss"],
                                    capture_output=True, text=True)
            log_event("recover exited with", result.returncode, (result.stderr if result.returncode else result.stdout).strip().splitlines()[-1:])
            if result.returncode == 0:
                break
        is_recovered = poll_until(lambda: count_hits() == DOCUMENT_COUNT, 15)
        log_event(f"hits: expected {DOCUMENT_COUNT}, actual {count_hits()}")
        return 0 if is_recovered else 1


if __name__ == "__main__":
    run_in_private_network(run_scenario)

"""A node that lacks one text file closes and reopens its data again and again while a majority needs it, so its partitions stop for seconds each time.

Another running voter has every text. --control truncates the same file to 0 bytes instead, and the node fetches its texts without an outage.
"""
import glob
import os
import signal
import time

from local_cluster import log_event, run_case, start_cluster

DOCUMENT_COUNT, OBSERVATION_SECONDS, MAX_READ_SECONDS = 8000, 35, 3


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--partitions", "1") as cluster:
        damaged_node, stopped_node = cluster.nodes[0], cluster.nodes[2]
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"d{index}", "version": 1, "body": f"ticket {index}"} for index in range(DOCUMENT_COUNT)])
        assert cluster.wait_until_healthy()
        # A restart begins a second text file, so the number of the first is not reused.
        damaged_node.stop_process(signal.SIGTERM)
        damaged_node.start_process()
        cluster.put_document("d", 1, "ticket", org="erased")
        assert cluster.wait_until_healthy()
        damaged_node.stop_process(signal.SIGTERM)
        paths = sorted(glob.glob(f"{damaged_node.get_flag('--data-dir')}/state/replicas/store/texts/*.text"))
        assert len(paths) > 1, paths
        if is_control:
            os.truncate(paths[0], 0)
        else:
            os.remove(paths[0])
        damaged_node.start_process()
        assert cluster.wait_until_healthy()
        stopped_node.stop_process(signal.SIGTERM)
        # Without an erasure, the collection that fails starts 30 s after each opening of the store.
        cluster.require_success("DELETE", "/v1/orgs/erased")
        failure_count, deadline = 0, time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            if (status := cluster.send_request("GET", "/v1/orgs/acme/documents/d0", timeout_seconds=MAX_READ_SECONDS)[0]) != 200:
                failure_count += 1
                log_event(f"read failed with status={status}")
            time.sleep(0.2)
        with open(damaged_node.log_path) as log_file:
            reopenings = [line[:220] for line in log_file if "reopening the data directory" in line]
        log_event(reopenings)
        return {"has_outage": False}, {"has_outage": failure_count > 0 and len(reopenings) > 0}


if __name__ == "__main__":
    run_case(run_scenario)

"""A restart must not lower the lag of a paused generation whose oldest waiting change is a delete.

With --control, that change is a put.
"""
import signal
import time

from local_cluster import log_event, run_case, start_cluster

WAIT_SECONDS = 15


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/pause")
        if is_control:
            cluster.put_document("t-1", 2, "edited ticket")
        else:
            cluster.require_success("DELETE", "/v1/orgs/acme/documents/t-1?version=2")
        # A split flushes the store, so the restart does not replay the change from the log.
        cluster.require_success("POST", "/v1/orgs/globex/split", {"partitions": 2})
        time.sleep(WAIT_SECONDS)
        lag_before = cluster.require_success("GET", "/v1/generations/g2")["lag_seconds"]
        assert lag_before >= WAIT_SECONDS - 1
        cluster.nodes[0].stop_process(signal.SIGTERM)
        cluster.nodes[0].start_process()
        assert cluster.wait_until_healthy()
        lag_after = cluster.require_success("GET", "/v1/generations/g2")["lag_seconds"]
        log_event(f"lag_before={lag_before} lag_after={lag_after}")
        return "is_lower=False", f"is_lower={lag_after < lag_before}"


if __name__ == "__main__":
    run_case(run_scenario)

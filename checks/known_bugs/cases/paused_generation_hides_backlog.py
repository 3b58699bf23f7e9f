"""A paused generation must keep reporting its lag after the node restarts.

With --control, the node is not restarted.
"""
import signal
import time

from local_cluster import log_event, run_case, start_cluster

PAUSE_SECONDS = 10


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "Printers jam.")
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/pause")
        cluster.put_document("t-2", 1, "Disks fail.")
        time.sleep(PAUSE_SECONDS)
        if not is_control:
            cluster.nodes[0].stop_process(signal.SIGTERM)
            cluster.nodes[0].start_process()
            assert cluster.wait_until_healthy()
        generation = cluster.require_success("GET", "/v1/generations/g2")
        log_event(f"lag_seconds={generation['lag_seconds']:.1f}, expected at least {PAUSE_SECONDS};", generation["state"], generation["progress"])
        return True, generation["lag_seconds"] >= PAUSE_SECONDS


if __name__ == "__main__":
    run_case(run_scenario)

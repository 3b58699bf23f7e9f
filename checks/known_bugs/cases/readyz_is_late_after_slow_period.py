"""Ten seconds after a period of slow links has ended, all nodes pause. /readyz must return 503 within 5 s.

With --control, the links are never slow.
"""
import signal
import time

from delaying_proxy import DelayingProxy
from local_cluster import log_event, run_case, start_cluster

ROUND_TRIP_SAMPLE_COUNT, RECOVERY_SECONDS, PROMISED_SECONDS = 8, 10, 5


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as cluster:
        proxy = DelayingProxy()
        for node in cluster.nodes:
            proxy.restart_node(node)
            assert cluster.wait_until_healthy()
        cluster.put_document("ticket", 1, "ticket")
        proxy.delay_seconds = 0 if is_control else 0.4
        for _ in range(ROUND_TRIP_SAMPLE_COUNT):
            cluster.summarize_search()
        proxy.delay_seconds = 0
        time.sleep(RECOVERY_SECONDS)
        assert cluster.send_request("GET", "/readyz")[0] == 200
        for node in cluster.nodes:
            node.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        while (status := cluster.send_request("GET", "/readyz")[0]) == 200:
            time.sleep(0.05)
        duration = time.monotonic() - start_time
        log_event(f"status={status} after {duration:.2f} s")
        return (503, True), (status, duration <= PROMISED_SECONDS)


if __name__ == "__main__":
    run_case(run_scenario)

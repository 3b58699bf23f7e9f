"""Every link has 500 ms of delay in each direction. /readyz must return 200 on an idle router whose searches succeed.

With --control, the delay is 100 ms.
"""
import contextlib
import time
from collections.abc import Iterator

from delaying_proxy import DelayingProxy
from local_cluster import Cluster, poll_until, run_case, start_cluster

# A lease lasts 3 s, and the router's timeouts follow the median of its last 8 round trips.
IDLE_SECONDS, ROUND_TRIP_SAMPLE_COUNT = 3.5, 4


@contextlib.contextmanager
def start_proxied_cluster() -> Iterator[tuple[Cluster, DelayingProxy]]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as cluster:
        proxy = DelayingProxy()
        for node in cluster.nodes:
            proxy.restart_node(node)
        assert cluster.wait_until_healthy()
        cluster.put_document("ticket", 1, "ticket")
        yield cluster, proxy


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_proxied_cluster() as (cluster, proxy):
        proxy.delay_seconds = 0.1 if is_control else 0.5
        for _ in range(ROUND_TRIP_SAMPLE_COUNT):
            assert poll_until(lambda: cluster.summarize_search()[0] == 200, 30)
        time.sleep(IDLE_SECONDS)
        status = cluster.send_request("GET", "/readyz")[0]
        assert cluster.summarize_search()[0] == 200
        return 200, status


if __name__ == "__main__":
    run_case(run_scenario)

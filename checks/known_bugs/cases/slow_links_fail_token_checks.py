"""Every link has 400 ms of delay in each direction. A token must work, also after its router has been idle.

With --control, the delay is 200 ms.
"""
import time

from delaying_proxy import DelayingProxy
from local_cluster import poll_until, run_case, start_cluster

# A lease lasts 3 s.
IDLE_SECONDS, ROUND_TRIP_SAMPLE_COUNT = 4, 8


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as cluster:
        proxy = DelayingProxy()
        for node in cluster.nodes:
            proxy.restart_node(node)
            assert cluster.wait_until_healthy()
        token = cluster.require_success("POST", "/v1/tokens", {"name": "operator", "role": "admin"})["token"]
        cluster.put_document("ticket", 1, "ticket")
        proxy.delay_seconds = 0.2 if is_control else 0.4
        for _ in range(ROUND_TRIP_SAMPLE_COUNT):
            assert poll_until(lambda: cluster.summarize_search()[0] == 200, 30)
        time.sleep(IDLE_SECONDS)
        return {"search": 200, "route": 200}, {"search": cluster.summarize_search(token=token)[0], "route": cluster.send_request("GET", "/v1/route", token=token)[0]}


if __name__ == "__main__":
    run_case(run_scenario)

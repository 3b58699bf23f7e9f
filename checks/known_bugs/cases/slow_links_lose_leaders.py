"""Every link has 400 ms of delay in each direction. Writes and pages of the feed must succeed.

With --control, the delay is 200 ms.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from delaying_proxy import DelayingProxy
from local_cluster import run_case, start_cluster

WRITER_COUNT, DURATION_SECONDS = 24, 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "6") as cluster, ThreadPoolExecutor(WRITER_COUNT) as pool:
        proxy = DelayingProxy()
        for node in cluster.nodes:
            proxy.restart_node(node)
            assert cluster.wait_until_healthy()
        proxy.delay_seconds, deadline = 0.2 if is_control else 0.4, time.monotonic() + DURATION_SECONDS

        def write_documents(writer_index: int) -> list[int]:
            statuses: list[int] = []
            while time.monotonic() < deadline:
                statuses.append(cluster.send_request("PUT", f"/v1/orgs/org{writer_index}/documents/t1", {"version": len(statuses) + 1, "body": "ticket"})[0])
            return statuses

        writes = pool.map(write_documents, range(WRITER_COUNT))
        return {200}, {cluster.send_request("GET", "/v1/changes", timeout_seconds=30)[0]}.union(*writes)


if __name__ == "__main__":
    run_case(run_scenario)

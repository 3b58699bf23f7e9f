"""One paused node of three must not fail requests that any partition can answer, also over links with a round trip of 300 ms.

Each of three routers issues 10 user tokens a second. Each node in turn pauses for 7 s. --control leaves the delay out.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from delaying_proxy import DelayingProxy
from local_cluster import log_event, run_case, start_cluster

ROUTER_COUNT, STEP_COUNT, STEP_SECONDS, DELAY_SECONDS = 3, 70, 0.1, 0.15
ROUND_TRIP_SAMPLE_COUNT = 8


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "3", "--routers", str(ROUTER_COUNT), "--partitions", "12") as cluster, ThreadPoolExecutor(300) as pool:
        proxy = DelayingProxy()
        for node in cluster.nodes:
            proxy.restart_node(node)
            assert cluster.wait_until_healthy()
        token = cluster.require_success("POST", "/v1/tokens", {"role": "search"})["token"]
        time.sleep(3)
        proxy.delay_seconds, failure_count = 0 if is_control else DELAY_SECONDS, 0
        # Until a router has measured the slow round trips, a check gets 1.4 s, and the first one takes 1.3 s.
        for _ in range(ROUND_TRIP_SAMPLE_COUNT):
            list(pool.map(lambda router_index: cluster.summarize_search(router_index=router_index), range(ROUTER_COUNT)))
        for node in cluster.nodes:
            requests = []
            for step in range(-STEP_COUNT, STEP_COUNT):
                if step == 0:
                    node.send_signal(signal.SIGSTOP)
                requests += [(step, pool.submit(cluster.send_request, "POST", "/v1/orgs/acme/user-tokens", {"user": "ann"}, router_index, token)) for router_index in range(ROUTER_COUNT)]
                time.sleep(STEP_SECONDS)
            failures = [(round(step * STEP_SECONDS, 1), request.result()) for step, request in requests if request.result()[0] != 201]
            log_event("failed at these seconds from the pause:", [seconds for seconds, _ in failures], failures[:1])
            failure_count += len(failures)
            node.send_signal(signal.SIGCONT)
    return "0 requests failed", f"{failure_count} requests failed"


if __name__ == "__main__":
    run_case(run_scenario)

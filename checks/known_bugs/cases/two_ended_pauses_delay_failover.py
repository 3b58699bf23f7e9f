"""All nodes of an idle cluster pause twice for 0.3 s during a few searches, one second apart. One second later, a node is killed.
Its groups elect other leaders within about 0.1 s, so writes must take less than 1.5 s.

With --control, the nodes pause once. With --search, the node is paused instead of killed, and searches are measured.
"""
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import log_event, run_case, start_cluster

ORG_COUNT, SEARCH_COUNT, PAUSE_SECONDS, RECOVERY_SECONDS, MAX_REQUEST_SECONDS = 12, 6, 0.3, 1, 1.5


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "6") as cluster, ThreadPoolExecutor(ORG_COUNT) as pool:
        def measure_write(org_index: int) -> float:
            start_time = time.monotonic()
            cluster.put_document("ticket", time.time_ns() // 1000, "ticket", org=f"org{org_index}")
            return time.monotonic() - start_time

        def measure_search(org_index: int) -> float:
            start_time = time.monotonic()
            assert cluster.summarize_search(org=f"org{org_index}")[0] == 200
            return time.monotonic() - start_time

        is_search = "--search" in sys.argv
        durations: list[float] = []
        for failed_node in cluster.nodes:
            assert cluster.wait_until_healthy()
            time.sleep(4)
            for org_index in range(ORG_COUNT):
                measure_write(org_index)
                measure_search(org_index)
            for _ in range(1 if is_control else 2):
                for node in cluster.nodes:
                    node.send_signal(signal.SIGSTOP)
                searches = []
                for org_index in range(SEARCH_COUNT):
                    searches.append(pool.submit(measure_search, org_index))
                    time.sleep(PAUSE_SECONDS / SEARCH_COUNT)
                for node in cluster.nodes:
                    node.send_signal(signal.SIGCONT)
                for search in searches:
                    search.result()
                time.sleep(RECOVERY_SECONDS)
            if is_search:
                failed_node.send_signal(signal.SIGSTOP)
            else:
                failed_node.stop_process()
            durations.append(round(max(pool.map(measure_search if is_search else measure_write, range(ORG_COUNT))), 2))
            if is_search:
                failed_node.send_signal(signal.SIGCONT)
            else:
                failed_node.start_process()
        log_event("longest request after each failure, in seconds:", durations)
        return [], [duration for duration in durations if duration > MAX_REQUEST_SECONDS]


if __name__ == "__main__":
    run_case(run_scenario)

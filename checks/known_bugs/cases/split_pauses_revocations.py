"""A partition of 450,000 documents splits. No revocation may take ten times as long as the slowest one before the split.

With --control, the partition does not split.
"""
import concurrent.futures
import itertools
import os
import sys
import time
import traceback
from collections.abc import Callable

from local_cluster import start_cluster

DOCUMENT_COUNT, BATCH_SIZE, MAX_LATENCY_RATIO = 450_000, 5000, 10


def run_scenario(is_control: bool) -> tuple[float, float]:
    os.environ.setdefault("GOMAXPROCS", "4")
    versions = itertools.count(1)
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        def measure_max_latency(action: Callable[[], None]) -> float:
            running_action, latencies = executor.submit(action), []
            while not running_action.done():
                start_time = time.monotonic()
                cluster.require_success("PUT", "/v1/orgs/acme/documents/t0/acl", {"version": next(versions), "allow": []})
                latencies.append(time.monotonic() - start_time)
                time.sleep(0.02)
            running_action.result()
            return max(latencies)

        def split_org() -> None:
            exit_code, output = cluster.run_command("org", "split", "acme", "--partitions", "2")
            assert exit_code == 0, output

        for first_index in range(0, DOCUMENT_COUNT, BATCH_SIZE):
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{index}", "version": 1, "body": "ticket"} for index in range(first_index, first_index + BATCH_SIZE)])
        cluster.build_generation("g2")
        return measure_max_latency(lambda: time.sleep(2)), measure_max_latency((lambda: time.sleep(2)) if is_control else split_org)


if __name__ == "__main__":
    try:
        baseline_seconds, actual_seconds = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: at most {MAX_LATENCY_RATIO} times {baseline_seconds:.3f} s; actual: {actual_seconds:.3f} s")
    sys.exit(int(actual_seconds > MAX_LATENCY_RATIO * baseline_seconds))

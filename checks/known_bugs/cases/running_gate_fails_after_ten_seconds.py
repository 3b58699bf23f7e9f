"""A 503 must come within 10 s, even for a verification that runs, or waits for others, when the control group fails.

A partition without a majority makes each gate take 5 s. With --control, the control group fails before the requests.
"""
import concurrent.futures
import itertools
import time

from local_cluster import run_case, start_cluster

REQUEST_COUNT = 6


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "5", "--routers", "1", "--partitions", "5") as cluster, concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as executor:
        def verify_generation() -> tuple[int, float]:
            start_time = time.monotonic()
            return cluster.send_request("POST", "/v1/generations/g2/verify")[0], time.monotonic() - start_time

        cluster.build_generation("g2")
        report = cluster.require_success("GET", "/v1/cluster")
        voters = {replica["address"] for replica in report["control"]["replicas"]}
        pairs = (pair for partition in report["partitions"] for pair in itertools.combinations([replica["address"] for replica in partition["replicas"]], 2))
        stopped_addresses = next(pair for pair in pairs if 2 * len(voters.difference(pair)) > len(voters))
        for node in cluster.nodes:
            if is_control or node.get_flag("--listen") in stopped_addresses:
                node.stop_process()
        requests = [executor.submit(verify_generation) for _ in range(REQUEST_COUNT)]
        time.sleep(11)
        for node in cluster.nodes:
            node.stop_process()
        max_seconds = max(seconds for status, seconds in (request.result() for request in requests) if status == 503)
        return "503 within 10 s", "503 within 10 s" if max_seconds <= 10 else f"503 after {max_seconds:.1f} s"


if __name__ == "__main__":
    run_case(run_scenario)

"""A firewall drops all connections to the node with the lowest ID, and each sync of the two other nodes takes 30 ms.

From 20 s after that, revocations must succeed within 3 s. Requires root, nftables and strace. With --control, no sync is delayed.
"""
import contextlib
import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator

from local_cluster import log_event, run_case, start_cluster
from one_way_firewall_support import drop_packets, enter_network_namespace, get_port, list_node_ids, restart_with_group

GROUP_ID = 4242
ORGS = ["org0", "org2", "org4"]  # One in each partition.
SYNC_DELAY_MICROSECONDS = int(os.environ.get("SYNC_DELAY_MICROSECONDS", "30000"))
SETTLING_SECONDS, MEASURED_SECONDS = 20, 40


@contextlib.contextmanager
def delay_syncs(pid: int) -> Iterator[None]:
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(pid), "-e", "trace=fsync,fdatasync",
                               "-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_MICROSECONDS}"])
    try:
        time.sleep(0.5)
        assert tracer.poll() is None, "strace cannot attach"
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "3") as cluster, contextlib.ExitStack() as stack:
        node_ids = list_node_ids(cluster)
        blocked_index = node_ids.index(min(node_ids))
        restart_with_group(cluster.nodes[blocked_index], GROUP_ID)
        for org in ORGS:
            cluster.put_document("ticket", 1, "ticket", org=org)
        assert cluster.wait_until_healthy()
        with open(f"{cluster.directory}/cluster.json") as manifest_file:
            for index, entry in enumerate(json.load(manifest_file)["nodes"]):
                if index != blocked_index and not is_control:
                    stack.enter_context(delay_syncs(entry["pid"]))
        drop_packets(f"meta skgid != {GROUP_ID} tcp dport {get_port(cluster.nodes[blocked_index])}")
        start_time, threads = time.monotonic(), []
        results: list[tuple[float, float, int]] = []

        def revoke_access(org: str, index: int) -> None:
            request_time = time.monotonic()
            status = cluster.send_request("PUT", f"/v1/orgs/{org}/documents/d{index}/acl", {"version": 1, "allow": []})[0]
            results.append((request_time - start_time, time.monotonic() - request_time, status))

        while time.monotonic() < start_time + SETTLING_SECONDS + MEASURED_SECONDS:
            threads.append(threading.Thread(target=revoke_access, args=(ORGS[len(threads) % len(ORGS)], len(threads))))
            threads[-1].start()
            time.sleep(0.05)
        for thread in threads:
            thread.join()
        for offset in range(0, SETTLING_SECONDS + MEASURED_SECONDS, 10):
            window = [(duration, status) for start, duration, status in results if offset <= start < offset + 10]
            log_event(f"from {offset} s: {len(window)} revocations, {sum(status != 200 for _, status in window)} failed,",
                      f"{sum(duration > 3 for duration, _ in window)} took over 3 s")
        return {"has_late_revocations": False}, {"has_late_revocations": any(start >= SETTLING_SECONDS and (duration > 3 or status != 200) for start, duration, status in results)}


if __name__ == "__main__":
    enter_network_namespace()
    run_case(run_scenario)

"""The disk of a leader stops, and each sync of the two other nodes takes 150 ms. Revocations must succeed again within 20 s.

Requires strace. With --control, the two other nodes have fast disks.
"""
import contextlib
import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator

from local_cluster import log_event, run_case, start_cluster

SLOW_SYNC_SECONDS = float(os.environ.get("SLOW_SYNC_SECONDS", "0.15"))
STOPPED_SYNC_SECONDS = 600
MAX_OUTAGE_SECONDS = 20


@contextlib.contextmanager
def delay_syncs(pid: int, delay_seconds: float) -> Iterator[None]:
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(pid), "-e", "trace=fsync,fdatasync",
                               "-e", f"inject=fsync,fdatasync:delay_enter={int(delay_seconds * 1e6)}"])
    try:
        time.sleep(0.5)
        assert tracer.poll() is None, "strace cannot attach"
        yield
    finally:
        tracer.kill()
        tracer.wait()


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as cluster, contextlib.ExitStack() as stack:
        cluster.put_document("ticket", 1, "ticket")
        assert cluster.wait_until_healthy()
        time.sleep(3)
        with open(f"{cluster.directory}/cluster.json") as manifest_file:
            pids = {node.get_flag("--listen"): entry["pid"] for node, entry in zip(cluster.nodes, json.load(manifest_file)["nodes"])}

        def get_leader() -> str:
            return cluster.require_success("GET", "/v1/cluster")["partitions"][0].get("leader")

        leader = get_leader()
        for address, pid in pids.items():
            if address != leader and not is_control:
                stack.enter_context(delay_syncs(pid, SLOW_SYNC_SECONDS))
        is_finished, success_times = threading.Event(), []

        def revoke_access(version: int) -> None:
            start_time = time.monotonic()
            if cluster.send_request("PUT", f"/v1/orgs/acme/documents/d{version}/acl", {"version": version, "allow": []})[0] == 200:
                success_times.append((start_time, time.monotonic()))

        def send_revocations() -> None:
            for version in range(2, 1000):
                threading.Thread(target=revoke_access, args=(version,), daemon=True).start()
                if is_finished.wait(0.25):
                    return

        threading.Thread(target=send_revocations, daemon=True).start()
        stack.callback(is_finished.set)
        time.sleep(10)
        assert success_times and get_leader() == leader, "the leader must serve before its disk stops"
        log_event(f"revocations take {success_times[-1][1] - success_times[-1][0]:.1f} s; stopping the disk of {leader}")
        stop_time = time.monotonic()
        stack.enter_context(delay_syncs(pids[leader], STOPPED_SYNC_SECONDS))
        end_times: list[float] = []
        while not end_times and time.monotonic() < stop_time + 70:
            time.sleep(0.2)
            end_times = [end for start, end in success_times if start > stop_time + 0.5]
        outage_seconds = min(end_times, default=time.monotonic()) - stop_time
        log_event(f"no revocation succeeded for {outage_seconds:.1f} s; the leader is {get_leader()}")
        return f"outage of at most {MAX_OUTAGE_SECONDS} s", f"outage of {'at most' if outage_seconds <= MAX_OUTAGE_SECONDS else 'over'} {MAX_OUTAGE_SECONDS} s"


if __name__ == "__main__":
    run_case(run_scenario)

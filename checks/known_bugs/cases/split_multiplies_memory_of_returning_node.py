"""A split into many partitions must keep every node within docs/sizing.md.

TRIGGER=restart (default): one node is stopped during the split and started after it.
TRIGGER=steps: the split is requested in consecutive steps of 24 partitions.
With --control, all nodes run and there is one request.
"""
import os
import pathlib
import signal
import time

from local_cluster import log_event, run_case, start_cluster

DOCUMENT_COUNT = 200_000
BATCH_SIZE = 20_000
PARTITION_COUNT = 256
PLANNED_MIB = 1024 + DOCUMENT_COUNT * 300 // 2**20


def read_anonymous_mib(pid: int) -> int:
    lines = pathlib.Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) // 1024 for line in lines if line.startswith("RssAnon"))


def run_scenario(is_control: bool) -> tuple[str, str]:
    os.environ["GOMAXPROCS"] = "2"
    trigger = "" if is_control else os.environ.get("TRIGGER", "restart")
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as cluster:
        node = cluster.nodes[2]
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert cluster.wait_until_healthy()
        cluster.build_generation("g2")
        for start in range(0, DOCUMENT_COUNT, BATCH_SIZE):
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "ticket"} for index in range(start, start + BATCH_SIZE)])
        cluster.require_success("POST", "/v1/generations/g2/verify")
        if trigger == "restart":
            node.stop_process(signal.SIGTERM)
        for partition_count in [*(range(8, PARTITION_COUNT, 24) if trigger == "steps" else []), PARTITION_COUNT]:
            cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": partition_count}, timeout_seconds=600)
        if trigger == "restart":
            node.start_process()
        assert node.child
        peak_mib, deadline = 0, time.monotonic() + 30
        while time.monotonic() < deadline:
            peak_mib = max(peak_mib, read_anonymous_mib(node.child.pid))
            time.sleep(0.2)
        log_event(f"peak_mib={peak_mib} planned_mib={PLANNED_MIB}")
        return "is_within_sizing=True", f"is_within_sizing={peak_mib <= PLANNED_MIB}"


if __name__ == "__main__":
    run_case(run_scenario)

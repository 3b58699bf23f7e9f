"""A split into many partitions must keep a node within docs/sizing.md, even if a generation is paused.

With --control, no generation is paused.
"""
import json
import os

from local_cluster import log_event, run_case, start_cluster

DOCUMENT_COUNT = 200_000
BATCH_SIZE = 20_000
PARTITION_COUNT = 256
PLANNED_MIB = 1024 + DOCUMENT_COUNT * 300 // 2**20


def run_scenario(is_control: bool) -> tuple[str, str]:
    os.environ["GOMAXPROCS"] = "4"
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.build_generation("g2")
        for start in range(0, DOCUMENT_COUNT, BATCH_SIZE):
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "ticket"} for index in range(start, start + BATCH_SIZE)])
        cluster.require_success("POST", "/v1/generations/g2/verify")
        if not is_control:
            cluster.require_success("POST", "/v1/generations/g2/pause")
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": PARTITION_COUNT}, timeout_seconds=600)
        with open(f"{cluster.directory}/cluster.json") as manifest_file:
            pid = json.load(manifest_file)["nodes"][0]["pid"]
        with open(f"/proc/{pid}/status") as status_file:
            anonymous_mib = next(int(line.split()[1]) // 1024 for line in status_file if line.startswith("RssAnon"))
        log_event(f"anonymous_mib={anonymous_mib} planned_mib={PLANNED_MIB}")
        return "is_within_sizing=True", f"is_within_sizing={anonymous_mib <= PLANNED_MIB}"


if __name__ == "__main__":
    run_case(run_scenario)

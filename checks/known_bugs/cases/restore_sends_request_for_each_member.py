"""A backup whose memberships lie between its tickets must restore about as fast as one whose memberships come last.

Each ticket is a put, a set_acl and the add_member of its requester. With --control, the memberships come last in both backups.
"""
import json
import sys
import tempfile
import time
import traceback

from local_cluster import Cluster, log_event, start_cluster

TICKET_COUNT = 2000
MAX_SLOWDOWN = 8


def write_tickets(cluster: Cluster, org: str, is_interleaved: bool) -> None:
    lines = []
    for index in range(TICKET_COUNT):
        lines += [{"op": "put", "org": org, "id": f"t-{index}", "version": 1, "body": "The printer is offline. " * 10},
                  {"op": "set_acl", "org": org, "id": f"t-{index}", "version": 1, "allow": [f"group:customer-{index % 100}"]},
                  {"op": "add_member", "org": org, "group": f"customer-{index % 100}", "principal": f"user:u-{index}", "version": 1}]
    if not is_interleaved:
        lines.sort(key=lambda line: line["op"] == "add_member")
    for offset in range(0, len(lines), 3):
        cluster.write_bulk(lines[offset:offset + 3])


def measure_restore(cluster: Cluster, path: str) -> float:
    start_time = time.monotonic()
    exit_code, output = cluster.run_command("import", path)
    assert exit_code == 0, output
    return time.monotonic() - start_time


def run_scenario(directory: str, is_control: bool) -> int:
    with start_cluster("--routers", "1") as source:
        for org, is_interleaved in [("baseline", False), ("acme", not is_control)]:
            write_tickets(source, org, is_interleaved)
            exit_code, output = source.run_command("export", f"{directory}/{org}.ndjson", "--org", org, "--json")
            assert exit_code == 0, output
            log_event(org, json.loads(output))
    with start_cluster("--routers", "1") as target:
        assert target.wait_until_healthy()
        baseline_seconds, actual_seconds = (measure_restore(target, f"{directory}/{org}.ndjson") for org in ("baseline", "acme"))
    print(f"restore: expected about {baseline_seconds:.2f} s, actual {actual_seconds:.2f} s")
    return int(actual_seconds > max(MAX_SLOWDOWN * baseline_seconds, 1))


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory(prefix="scenario-") as backup_directory:
            sys.exit(run_scenario(backup_directory, "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)

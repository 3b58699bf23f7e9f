"""Replicas must agree after the upgrade, also if a router of 6ac343d has imported a backup into nodes of 0.1.0.

One node has a short log, so only its store is flushed before the upgrade. --control upgrades the routers with the nodes.
"""
import os
import random
import signal
import sys
import time
import traceback

from local_cluster import Process, log_event, start_cluster

STUCK_VERSION = 1767225600000


def restart_processes(processes: list[Process], binary: str) -> None:
    for process in processes:
        process.send_signal(signal.SIGTERM)
    assert all(process.has_exited(30) for process in processes)
    for process in processes:
        process.argv[0] = binary
        process.start_process()


def run_scenario(is_control: bool) -> tuple[str, str]:
    binary, old_binary = os.environ["GENSWITCH_BINARY"], os.environ["GENSWITCH_OLD_BINARY"]
    with start_cluster("--partitions", "1", binary=old_binary) as cluster:
        cluster.nodes[0].argv += ["--log-retention-mib", "1"]
        restart_processes(cluster.nodes[:1], old_binary)
        assert cluster.wait_until_healthy()
        cluster.put_document("t-1", STUCK_VERSION, "ticket")
        assert cluster.run_command("export", "backup.ndjson")[0] == 0
        cluster.require_success("POST", "/v1/orgs/acme/repair", {
            "stuck_version": STUCK_VERSION, "write": {"op": "delete", "org": "acme", "id": "t-1", "version": 8}})
        if not is_control:
            restart_processes(cluster.routers[:1], os.environ["GENSWITCH_PREVIOUS_BINARY"])
        cluster.run_command("import", "backup.ndjson", "--timeout", "20s", "--url", cluster.routers[0].get_flag("--listen"), "--token", cluster.token)
        for index in range(60):
            cluster.require_success("PUT", f"/v1/orgs/other/documents/a-{index}", {"version": 1, "body": random.randbytes(100_000).hex()}, router_index=1)
        time.sleep(3)
        restart_processes(cluster.nodes + cluster.routers, binary)
        assert cluster.wait_until_healthy()
        cluster.put_document("t-2", 1, "article")
        statuses = set()
        for node in cluster.nodes * 2:
            node.stop_process()
            restart_processes(cluster.routers, binary)
            cluster.require_success("GET", "/v1/orgs/acme/documents/t-2")
            statuses |= {cluster.send_request("GET", "/v1/orgs/acme/documents/t-1", router_index=index % 2)[0] for index in range(20)}
            node.start_process()
            log_event("cluster --check:", cluster.wait_until_healthy(20))
        return "one status", "both 200 and 404" if {200, 404} <= statuses else "one status"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

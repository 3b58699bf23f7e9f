"""A backup that is taken after `recover` must have the cluster's registers, and no write or erasure that the recovery has undone.

One node is down while grants and erasures are acknowledged, and while the schedule copies a base. The other two lose their disks before the next backup.
The first returns, and `recover` runs. With --control, too few increments exist for a base.
"""
import glob
import tempfile
import time

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster

TENANTS = [f"tenant{index}" for index in range(2)]
SHOPS = [f"shop{index}" for index in range(2)]
# Each increment counts as at least 64 KiB, and a base is due above 64 MiB.
INCREMENT_COUNT = 1030
INTERVAL_SECONDS = 8
ATTEMPT_COUNT = 10


def list_readable_orgs(cluster: Cluster) -> list[str]:
    return [org for org in TENANTS + SHOPS if cluster.require_success("POST", f"/v1/orgs/{org}/search", {"query": "ticket", "user": "ann"})["hits"]]


def run_attempt(is_control: bool) -> tuple[list[str], list[str]]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--routers", "1", "--partitions", "1") as source:
        url = f"file://{directory}"
        *lost_nodes, survivor = source.nodes
        for org in TENANTS + SHOPS:
            source.put_document("salaries", 1, "ticket", allow=["user:ann" if org in SHOPS else "user:bob"], org=org)
        assert source.run_command("backup", "create", url)[0] == 0
        assert source.run_command("backup", "schedule", url, "--every", "1h")[0] == 0
        for index in range(10 if is_control else INCREMENT_COUNT):
            assert not source.require_success("PUT", f"/v1/backup-tasks/t{index}", {"action": "create", "url": url}).get("failure")
        time.sleep(1)

        survivor.stop_process()
        for org in TENANTS:
            source.require_success("PUT", f"/v1/orgs/{org}/documents/salaries/acl", {"version": 2, "allow": ["user:ann"]})
        for org in SHOPS:
            source.require_success("DELETE", f"/v1/orgs/{org}")
        assert source.run_command("backup", "schedule", url, "--every", f"{INTERVAL_SECONDS}s")[0] == 0
        assert is_control or poll_until(lambda: glob.glob(f"{directory}/bases/*[0-9]"), 4)
        for node in lost_nodes:
            node.stop_process()
        survivor.start_process()
        time.sleep(INTERVAL_SECONDS)
        exit_code, output = source.recover_without(*lost_nodes)
        assert exit_code == 0, output

        assert source.run_command("backup", "create", url)[0] == 0 and source.run_command("backup", "verify", url)[0] == 0
        log_event(source.run_command("backup", "list", url, "--limit", "4")[1])
        expected = list_readable_orgs(source)
        assert expected == SHOPS, "recover has not undone the writes"
        with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as target:
            assert target.run_command("restore", url, "--activate")[0] == 0
            log_event("a write to shop0 in the restored cluster:", target.send_request("PUT", "/v1/orgs/shop0/documents/t-1", {"version": 1})[0])
            return expected, list_readable_orgs(target)


def run_scenario(is_control: bool) -> tuple[object, object]:
    for _ in range(3 if is_control else ATTEMPT_COUNT):
        expected, actual = run_attempt(is_control)
        if expected != actual:
            break
    return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)

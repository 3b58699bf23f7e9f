"""While a cluster acknowledges writes, its backup schedule must take backups or report a failure, also if `recover` has closed one partition.

One node misses the restore of the cluster, and is then the only survivor of one partition. --control runs `restore activate` after the recovery.
"""
import tempfile
import time

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, poll_until, run_case, start_cluster
from split_restore_support import list_copysets, recover_from_survivor

ORGS = [f"org-{number}" for number in range(12)]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "6", "--routers", "1", "--partitions", "2") as cluster:
        def get_latest_number() -> int:
            return max((backup["number"] for backup in cluster.require_success("GET", f"/v1/backups?url={new_url}")["backups"]), default=0)

        def get_failure() -> str | None:
            return cluster.require_success("GET", "/v1/backup-schedules")["schedules"][0].get("failure")

        url, new_url = f"file://{directory}/search", f"file://{directory}/search-us"
        with start_cluster(*SINGLE_NODE_FLAGS) as source:
            for org in ORGS:
                source.put_document("t-1", 1, "ticket", org=org)
            assert source.run_command("backup", "create", url)[0] == 0
        assert poll_until(lambda: not set.intersection(*map(set, list_copysets(cluster))), 90) and cluster.wait_until_healthy()
        assert cluster.run_command("restore", url)[0] == 0
        survivor, *lost_nodes = list_copysets(cluster)[-1]
        survivor.stop_process()
        assert cluster.run_command("restore", "activate")[0] == 0
        assert cluster.run_command("backup", "schedule", new_url, "--every", "1s")[0] == 0 and poll_until(get_latest_number, 60)
        cluster.require_success("POST", "/v1/tokens", {"role": "search"})  # The router then has the cluster map, which the lost nodes may not have spread.
        time.sleep(1)
        recover_from_survivor(cluster, survivor, lost_nodes)
        assert "recovered-" in cluster.run_command("restore", "status")[1]
        if is_control:
            assert cluster.run_command("restore", "activate")[0] == 0
        cluster.wait_until_healthy(20)

        time.sleep(2)
        number = get_latest_number()
        acknowledged_count = sum(cluster.send_request("PUT", f"/v1/orgs/{org}/documents/t-2", {"version": 1, "body": "ticket"})[0] == 200 for org in ORGS)
        has_backup_or_failure = poll_until(lambda: get_latest_number() > number or get_failure(), 10)
        log_event(f"acknowledged writes: {acknowledged_count}; cluster --check: {cluster.run_command('cluster', '--check')[0]}\n{cluster.run_command('backup', 'schedule')[1]}")
        return True, has_backup_or_failure or acknowledged_count == 0


if __name__ == "__main__":
    run_case(run_scenario)

"""A schedule must bring an erasure to its repository, also if that erasure leaves the cluster without data.

The cluster has once canceled a restore. With --control, it has not.
"""
import tempfile
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as cluster, start_cluster(*CLUSTER_FLAGS) as target:
        url = f"file://{directory}/search"
        if not is_control:
            cluster.require_success("PUT", "/v1/restores/trial", {})
            assert cluster.run_command("restore", "cancel")[0] == 0
        cluster.put_document("t-1", 1, "ticket")

        def count_backups() -> int:
            return len(cluster.require_success("GET", f"/v1/backups?url={url}")["backups"])

        assert cluster.run_command("backup", "schedule", url, "--every", "4s")[0] == 0
        assert poll_until(lambda: count_backups() > 0, 30)
        time.sleep(1)
        cluster.require_success("DELETE", "/v1/orgs/acme")
        backup_count = count_backups()
        poll_until(lambda: count_backups() > backup_count + 1, 20)
        log_event(cluster.run_command("backup", "schedule")[1])
        log_event(cluster.run_command("backup", "list", url)[1])
        assert target.run_command("restore", url, "--activate")[0] == 0
        return 404, target.send_request("GET", "/v1/orgs/acme/documents/t-1")[0]


if __name__ == "__main__":
    run_case(run_scenario)

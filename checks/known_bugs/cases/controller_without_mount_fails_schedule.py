"""A schedule must take backups while two of three nodes have the repository's mount.

The third node leads the control group. --control restarts it with the mount. Needs root, for a mount namespace.
"""
import tempfile

from controller_without_mount_stops_standby import CLUSTER_FLAGS, restart_as_controller
from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool, setup_command: str = "true", timeout_seconds: float = 15) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as mount_point, start_cluster(*CLUSTER_FLAGS) as cluster, start_cluster("--nodes", "1", *CLUSTER_FLAGS) as reader:
        url = f"file://{mount_point}/search"

        def get_latest_backup() -> object:
            return reader.require_success("GET", f"/v1/backups?url={url}")["backups"][0]

        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "create", url)[0] == 0
        assert cluster.run_command("backup", "schedule", url, "--every", "2s")[0] == 0
        restart_as_controller(cluster, cluster.nodes[0], None if is_control else mount_point, setup_command)
        earlier_backup = get_latest_backup()
        cluster.put_document("t-2", 1, "ticket")
        has_new_backup = poll_until(lambda: get_latest_backup() != earlier_backup, timeout_seconds)
        log_event(cluster.run_command("backup", "schedule")[1])
        return {"has_new_backup": True}, {"has_new_backup": has_new_backup}


if __name__ == "__main__":
    run_case(run_scenario)

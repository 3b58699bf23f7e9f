"""After `backup create` has exited with 0, the shared repository must have that backup.

The file server stalls, and the node that leads the control group has restarted without its mount.
A FIFO in place of the descriptor blocks the other nodes' reads, as a stalled NFS mount does. --control omits the stall. Needs root, for a mount namespace.
"""
import os
import pathlib
import tempfile

from controller_without_mount_stops_standby import CLUSTER_FLAGS, restart_as_controller
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as mount_point, start_cluster(*CLUSTER_FLAGS) as cluster:
        directory = pathlib.Path(mount_point, "search")
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "create", directory.as_uri())[0] == 0
        restart_as_controller(cluster, cluster.nodes[0], mount_point)
        if not is_control:
            (directory / "repository").unlink()
            os.mkfifo(directory / "repository")
        earlier_manifests = set((directory / "backups").iterdir())
        exit_code, output = cluster.run_command("backup", "create", directory.as_uri())
        log_event("backup create:", exit_code, output)
        is_missing = exit_code == 0 and set((directory / "backups").iterdir()) == earlier_manifests
        return {"reported_backup_is_missing": False}, {"reported_backup_is_missing": is_missing}


if __name__ == "__main__":
    run_case(run_scenario)

"""A restore of one organization must succeed while two of three nodes have the repository's mount.

The third node leads the control group. --control restarts it with the mount. Needs root, for a mount namespace.
"""
import tempfile

from controller_without_mount_stops_standby import CLUSTER_FLAGS, restart_as_controller
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as mount_point, start_cluster(*CLUSTER_FLAGS) as cluster:
        url = f"file://{mount_point}/search"
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "create", url)[0] == 0
        restart_as_controller(cluster, cluster.nodes[0], None if is_control else mount_point)
        exit_code, output = cluster.run_command("restore", url, "--org", "acme", "--as", "copy", "--activate")
        log_event("restore:", exit_code, output)
        return (0, 200), (exit_code, cluster.send_request("GET", "/v1/orgs/copy/documents/t-1")[0])


if __name__ == "__main__":
    run_case(run_scenario)

"""After `backup erase` has exited with 0, no restore may bring the organization back.

The node that leads the control group has restarted without the repository's mount. `backup create` fails, so the operator runs `backup erase`.
--control restarts the node with the mount. Needs root, for a mount namespace.
"""
import tempfile

from controller_without_mount_stops_standby import restart_as_controller
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as mount_point, start_cluster("--routers", "1", "--partitions", "1") as cluster:
        repository = f"file://{mount_point}/search"
        cluster.put_document("t-1", 1, "ticket", org="shop")
        assert cluster.run_command("backup", "create", repository)[0] == 0
        restart_as_controller(cluster, cluster.nodes[0], None if is_control else mount_point)
        if not is_control:
            # This leaves an empty repository in the controller's local directory.
            assert "not the same storage" in cluster.run_command("backup", "create", repository)[1]
        cluster.require_success("DELETE", "/v1/orgs/shop")
        exit_code, output = cluster.run_command("backup", "erase", repository, "--org", "shop")
        log_event("backup erase:", exit_code, output)
        log_event("backup list:", cluster.run_command("backup", "list", repository))
        if exit_code != 0:
            return "refused", "refused"
        with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as target:
            assert target.run_command("restore", repository, "--activate")[0] == 0
            return 404, target.send_request("GET", "/v1/orgs/shop/documents/t-1")[0]


if __name__ == "__main__":
    run_case(run_scenario)

"""If one node of a standby lacks the repository's mount, the others must read for it, so that the standby follows and can be promoted.

That node leads the control group. --control restarts it with the mount. Needs root, for a mount namespace.
"""
import pathlib
import re
import signal
import tempfile

from local_cluster import Cluster, Process, log_event, poll_until, run_case, start_cluster

CLUSTER_FLAGS = ("--routers", "1", "--partitions", "1")


def restart_as_controller(cluster: Cluster, node: Process, hidden_directory: str | None, setup_command: str = "true") -> None:
    """Restart node with an empty hidden_directory, in which setup_command runs first, and let it lead the control group."""
    node.stop_process(signal.SIGTERM)
    if hidden_directory:
        node.argv = ["unshare", "-m", "sh", "-c", f'mount -t tmpfs tmpfs "$0" && (cd "$0" && {setup_command}) && exec "$@"', hidden_directory, *node.argv]
    node.start_process()
    # A rolling restart of the other nodes moves the leadership.
    for _ in range(20):
        assert cluster.wait_until_healthy()
        address = cluster.require_success("GET", "/v1/cluster")["control_leader"]
        # A controller that cannot read a repository passes the leadership on within seconds.
        if address == node.get_flag("--listen") or hidden_directory and re.search("a restore cannot load|passing the control group", pathlib.Path(node.log_path).read_text()):
            return
        leader = next(other for other in cluster.nodes if other.get_flag("--listen") == address)
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
    raise TimeoutError("the node has not become the controller")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as mount_point, start_cluster("--nodes", "1", *CLUSTER_FLAGS) as primary, start_cluster(*CLUSTER_FLAGS) as standby:
        repository = f"file://{mount_point}/search"
        primary.put_document("t-1", 1, "ticket", allow=["user:ann"])
        assert primary.run_command("backup", "create", repository)[0] == 0
        assert standby.run_command("restore", repository, "--follow")[0] == 0
        restart_as_controller(standby, standby.nodes[0], None if is_control else mount_point)
        primary.require_success("PUT", "/v1/orgs/acme/documents/t-1/acl", {"version": 2, "allow": []})
        assert primary.run_command("backup", "create", repository)[0] == 0
        has_followed = poll_until(lambda: "backup 2 of" in standby.run_command("restore", "status")[1], 60)
        log_event("cluster --check:", standby.run_command("cluster", "--check")[0], standby.run_command("restore", "status")[1])
        exit_code, output = standby.run_command("restore", "activate")
        log_event("restore activate:", exit_code, output)
        return {"has_followed": True, "exit_code": 0}, {"has_followed": has_followed, "exit_code": exit_code}


if __name__ == "__main__":
    run_case(run_scenario)

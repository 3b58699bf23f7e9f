"""After `backup erase` has exited with 0, no restore may bring the organization back, also if a controller lost its mount during a storage outage.

The file server stalls. The node that leads the control group has restarted meanwhile, so its mount has failed. The file server then returns.
A FIFO in place of the descriptor blocks the other nodes' reads, as a stalled NFS mount does. --control omits the stall. Needs root, for a mount namespace.
"""
import contextlib
import os
import tempfile
import time

from controller_without_mount_stops_standby import restart_as_controller
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as mount_point, start_cluster("--routers", "1", "--partitions", "1") as cluster:
        url, descriptor_path = f"file://{mount_point}/search", f"{mount_point}/search/repository"
        cluster.put_document("t-1", 1, "ticket", org="shop")
        assert cluster.run_command("backup", "create", url)[0] == 0
        assert cluster.run_command("backup", "schedule", url, "--every", "1h")[0] == 0
        if not is_control:
            os.rename(descriptor_path, f"{mount_point}/descriptor")
            os.mkfifo(descriptor_path)
        restart_as_controller(cluster, cluster.nodes[0], mount_point)
        time.sleep(15)
        if not is_control:
            os.rename(descriptor_path, f"{mount_point}/fifo")
            os.rename(f"{mount_point}/descriptor", descriptor_path)
            with contextlib.suppress(OSError):  # This ends the blocked reads.
                os.close(os.open(f"{mount_point}/fifo", os.O_WRONLY | os.O_NONBLOCK))
        time.sleep(5)

        cluster.require_success("DELETE", "/v1/orgs/shop")
        log_event("exit codes of backup create:", [cluster.run_command("backup", "create", url)[0] for _ in range(4)])
        exit_code, output = cluster.run_command("backup", "erase", url, "--org", "shop")
        log_event("backup erase:", exit_code, output)
        log_event("backup verify:", *cluster.run_command("backup", "verify", url))
        log_event("backup schedule:", cluster.run_command("backup", "schedule")[1])
        if exit_code != 0:
            return "refused", "refused"
        with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as target:
            assert target.run_command("restore", url, "--activate")[0] == 0
            log_event("the shared repository:", target.run_command("backup", "list", url)[1])
            return 404, target.send_request("GET", "/v1/orgs/shop/documents/t-1")[0]


if __name__ == "__main__":
    run_case(run_scenario)

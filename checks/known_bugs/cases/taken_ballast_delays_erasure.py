"""Another program keeps using all free space of one node's disk. An erased organization must still leave that node's files within a minute.

Requires user namespaces. With --control, the program fills the disk only once, so the freed ballast stays free.
"""
import secrets
import time

from erasure_waits_for_free_inodes import find_files
from local_cluster import log_event, poll_until, run_case, start_cluster
from node_disk_support import move_node_to_tmpfs, use_free_space
from small_disk_support import enter_mount_namespace

ERASURE_TIMEOUT_SECONDS = 65


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, move_node_to_tmpfs(cluster, node := cluster.nodes[2]) as mount_point:
        data_directory, secret = node.get_flag("--data-dir"), secrets.token_urlsafe(12)
        cluster.put_document("ticket", 1, secret, org="leaving")
        assert poll_until(lambda: len(find_files(data_directory, secret.encode())) >= 2, 10)
        use_free_space(mount_point)
        cluster.require_success("DELETE", "/v1/orgs/leaving")
        deadline = time.monotonic() + ERASURE_TIMEOUT_SECONDS
        while time.monotonic() < deadline and (not is_control or find_files(data_directory, secret.encode())):
            if not is_control:
                use_free_space(mount_point)
            time.sleep(0.2 if is_control else 0.001)
        with open(node.log_path) as log_file:
            log_event([line.strip()[:250] for line in log_file if "level=INFO" not in line][-2:])
        assert not node.has_exited()
        return [], find_files(data_directory, secret.encode())


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

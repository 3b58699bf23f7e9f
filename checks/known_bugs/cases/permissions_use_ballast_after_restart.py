"""After a restart on full disks and a series of ACL writes, an erasure must still remove its text.

Needs root: the data directories are tmpfs mounts in a private mount namespace. With --control, no ACL is written.
"""
import contextlib
import os
import shutil
import subprocess
import time

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster
from tmpfs_disk import enter_mount_namespace, move_to_tmpfs

MARKER = "confidentialmarker"
MAX_ACL_COUNT = 3000


def find_files_with_marker(root_directory: str) -> list[str]:
    paths = []
    for directory, _, names in os.walk(root_directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError), open(os.path.join(directory, name), "rb") as data_file:
                if MARKER.encode() in data_file.read():
                    paths.append(os.path.relpath(data_file.name, root_directory))
    return paths


def write_acls_until_refused(cluster: Cluster) -> int:
    """Return the number of ACLs of 38 KB that were accepted."""
    for index in range(MAX_ACL_COUNT):
        acl = {"version": 1, "allow": [f"user:{os.urandom(16).hex()}" for _ in range(1000)]}
        if cluster.send_request("PUT", f"/v1/orgs/other/documents/t-{index}/acl", acl, timeout_seconds=3)[0] != 200:
            return index
    return MAX_ACL_COUNT


def run_scenario(is_control: bool) -> tuple[object, object]:
    enter_mount_namespace()
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, contextlib.ExitStack() as stack:
        directories = [stack.enter_context(move_to_tmpfs(cluster, node, "size=2g")) for node in cluster.nodes]
        cluster.put_document("secret", 1, MARKER)
        time.sleep(3)
        for node, directory in zip(cluster.nodes, directories):
            node.stop_process()
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used}", directory], check=True)
            node.start_process()
        assert cluster.wait_until_healthy()
        if not is_control:
            log_event("accepted ACL writes:", write_acls_until_refused(cluster))

        def is_erased() -> bool:
            return cluster.send_request("DELETE", "/v1/orgs/acme", timeout_seconds=5)[0] in (200, 204) and not any(map(find_files_with_marker, directories))

        actual = poll_until(is_erased, 35)
        log_event("free KiB:", [shutil.disk_usage(directory).free >> 10 for directory in directories])
        return True, actual


if __name__ == "__main__":
    run_case(run_scenario)

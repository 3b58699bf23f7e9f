"""A replica whose only free space is its freed ballast must receive an erasure, also if the other disks are under the reserve.

Needs root: the data directories are tmpfs mounts in a private mount namespace. With --control, 1.5 MB of ACLs precede the erasure instead of 18 MB.
"""
import concurrent.futures
import contextlib
import os
import shutil
import subprocess
import sys
import time
import traceback
from typing import Any

from local_cluster import log_event, start_cluster
from tmpfs_disk import move_to_tmpfs

MIB = 1 << 20
ACL_COUNT = 10 if "--control" in sys.argv else 120
MARKER = "confidentialmarker"


def find_files_with_marker(root_directory: str) -> list[str]:
    paths = []
    for directory, _, names in os.walk(root_directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError), open(os.path.join(directory, name), "rb") as data_file:
                if MARKER.encode() in data_file.read():
                    paths.append(os.path.relpath(data_file.name, root_directory))
    return paths


def set_free_space(directory: str, free_mib: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used + free_mib * MIB}", directory], check=True)


def write_acls(cluster: Any, id_prefix: str) -> int:
    """Write ACL_COUNT ACLs of 38 KB, and return the number that were accepted."""
    for version in range(1, ACL_COUNT + 1):
        allow = [f"user:{os.urandom(16).hex()}" for _ in range(1000)]
        if cluster.send_request("PUT", f"/v1/orgs/other/documents/{id_prefix}{version}/acl", {"version": version, "allow": allow})[0] != 200:
            return version - 1
    return ACL_COUNT


def run_scenario() -> int:
    os.environ["GOMAXPROCS"] = "2"
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, contextlib.ExitStack() as stack:
        directories = [stack.enter_context(move_to_tmpfs(cluster, node, "size=2g")) for node in cluster.nodes]
        cluster.put_document("secret", 1, MARKER)
        cluster.put_document("x", 1, "first text", org="first")
        time.sleep(3)
        for directory in directories:
            set_free_space(directory, 180)
        time.sleep(3)
        set_free_space(directories[2], 1)
        cluster.require_success("DELETE", "/v1/orgs/first")
        time.sleep(8)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            log_event("accepted ACL writes:", sum(executor.map(lambda id_prefix: write_acls(cluster, id_prefix), "abcd")))
        log_event([shutil.disk_usage(directory).free // MIB for directory in directories])
        cluster.require_success("DELETE", "/v1/orgs/acme")
        deadline = time.monotonic() + 90
        while (paths := [path for directory in directories for path in find_files_with_marker(directory)]) and time.monotonic() < deadline:
            time.sleep(3)
        assert not any(node.has_exited() for node in cluster.nodes)
        log_event(f"expected: no file with the erased text; actual: paths={paths}",
                  f"free_mib={[shutil.disk_usage(directory).free // MIB for directory in directories]}")
    return 1 if paths else 0


if __name__ == "__main__":
    try:
        if "--in-namespace" not in sys.argv:
            subprocess.run(["unshare", "--mount", "true"], check=True)
            os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
        sys.exit(run_scenario())
    except Exception:
        traceback.print_exc()
        sys.exit(2)

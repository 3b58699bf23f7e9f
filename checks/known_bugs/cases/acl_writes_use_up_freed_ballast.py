"""An erasure that a majority without a free byte has acknowledged must complete while ACL writes continue.

Needs root: the data directories are tmpfs mounts in a private mount namespace. With --control, no ACL is written.
"""
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Iterator
from typing import Any

from local_cluster import log_event, start_cluster

MIB = 1 << 20
MARKER = "confidentialmarker"


@contextlib.contextmanager
def move_to_tmpfs(cluster: Any, node: Any, mount_options: str) -> Iterator[str]:
    directory = node.get_flag("--data-dir")
    node.stop_process(signal.SIGTERM)
    os.rename(directory, directory + ".old")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", mount_options, "tmpfs", directory], check=True)
    try:
        shutil.copytree(directory + ".old", directory, dirs_exist_ok=True)
        node.start_process()
        assert cluster.wait_until_healthy()
        yield directory
    finally:
        node.stop_process()
        subprocess.run(["umount", "--lazy", directory])


def find_files_with_marker(root_directory: str) -> list[str]:
    paths = []
    for directory, _, names in os.walk(root_directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError), open(os.path.join(directory, name), "rb") as data_file:
                if MARKER.encode() in data_file.read():
                    paths.append(os.path.relpath(data_file.name, root_directory))
    return paths


def fill_disk(directory: str) -> None:
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used}", directory], check=True)


def get_ballast_mib(directory: str) -> int:
    path = f"{directory}/state/replicas/ballast"
    return os.stat(path).st_blocks * 512 // MIB if os.path.exists(path) else 0


def run_scenario(is_control: bool) -> int:
    os.environ["GOMAXPROCS"] = "2"
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, contextlib.ExitStack() as stack:
        directories = [stack.enter_context(move_to_tmpfs(cluster, node, "size=2g")) for node in cluster.nodes[1:]]
        cluster.put_document("secret", 1, MARKER)
        time.sleep(3)
        for directory in directories:
            fill_disk(directory)
        time.sleep(3)
        cluster.require_success("DELETE", "/v1/orgs/acme")
        deadline = time.monotonic() + 68
        time.sleep(3.5)
        for version in range(1, 1 if is_control else 20_000):
            allow = [f"user:{os.urandom(16).hex()}" for _ in range(1000)]
            status, response = cluster.send_request("PUT", "/v1/orgs/other/documents/t-1/acl", {"version": version, "allow": allow})
            if status != 200:
                assert status in (429, 503), (status, response)
                log_event(f"ACL write {version}: status={status}")
                break
        while (paths := [path for directory in directories for path in find_files_with_marker(directory)]) and time.monotonic() < deadline:
            time.sleep(3)
        ballast_mib = [get_ballast_mib(directory) for directory in directories]
    print(f"expected: no file with the erased text; actual: paths={paths} ballast_mib={ballast_mib}")
    return 1 if paths else 0


if __name__ == "__main__":
    try:
        if "--in-namespace" not in sys.argv:
            subprocess.run(["unshare", "--mount", "true"], check=True)
            os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)

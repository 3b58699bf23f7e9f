"""Data directories on tmpfs mounts in a private mount namespace. Needs root."""
import contextlib
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator

from local_cluster import Cluster, Process


def enter_mount_namespace() -> None:
    if "--in-namespace" not in sys.argv:
        subprocess.run(["unshare", "--mount", "true"], check=True)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])


@contextlib.contextmanager
def move_to_tmpfs(cluster: Cluster, node: Process, mount_options: str) -> Iterator[str]:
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

"""A tmpfs for the data directory of one node of a cluster."""
import contextlib
import errno
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator

from local_cluster import Cluster, Process

FILL_MARGIN_BYTES = 4 << 20


@contextlib.contextmanager
def move_node_to_tmpfs(cluster: Cluster, node: Process) -> Iterator[str]:
    """Yield the mount point. Requires a mount namespace."""
    mount_point = f"{cluster.directory}/disk"
    os.mkdir(mount_point)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", mount_point], check=True)
    try:
        node.stop_process(signal.SIGTERM)
        node.set_flag("--data-dir", shutil.copytree(node.get_flag("--data-dir"), f"{mount_point}/data"))
        node.start_process()
        assert cluster.wait_until_healthy()
        time.sleep(3)  # The node allocates its ballast.
        yield mount_point
    finally:
        node.stop_process()
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def use_free_space(mount_point: str, remaining_bytes: int = 0) -> None:
    """If a node takes a byte during an allocation, all of it fails. So the large one leaves a margin, and the small one is repeated."""
    with open(f"{mount_point}/filler", "ab") as filler_file:
        for margin_bytes in FILL_MARGIN_BYTES, 0:
            while (missing_bytes := shutil.disk_usage(mount_point).free - remaining_bytes - margin_bytes) > 0:
                try:
                    os.posix_fallocate(filler_file.fileno(), filler_file.seek(0, os.SEEK_END), missing_bytes)
                    break
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise

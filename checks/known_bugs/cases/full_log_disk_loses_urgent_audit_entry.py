"""A token's revocation must leave an audit entry, even if the router exits while its log's disk is full.

The log is on a tmpfs in a private mount namespace. With --control, the disk has space again before the router exits.
"""
import contextlib
import os
import pathlib
import signal
import subprocess
import tempfile

from local_cluster import poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace


def fill_disk(path: str) -> None:
    with open(path, "ab", buffering=0) as output_file, contextlib.suppress(OSError):
        while True:
            output_file.write(b"\n" * 4096)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        router = cluster.routers[0]
        router.stop_process(signal.SIGTERM)
        router.log_path = f"{directory}/router.log"
        router.start_process()
        path = f"/v1/tokens/{cluster.require_success('POST', '/v1/tokens', {'role': 'search'})['id']}"
        fill_disk(f"{directory}/filler")
        with open(router.log_path, "ab") as log_file:  # The log's last page has no space either.
            log_file.write(b"\n" * (-log_file.tell() % os.sysconf("SC_PAGE_SIZE")))
        assert cluster.send_request("POST", "/v1/tokens", {"role": "search"})[0] == 503
        cluster.require_success("DELETE", path)
        if not is_control:
            router.stop_process(signal.SIGTERM)
        os.remove(f"{directory}/filler")
        log_paths = [pathlib.Path(process.log_path) for process in (router, *cluster.nodes)]
        return True, poll_until(lambda: any(path in log_path.read_text() for log_path in log_paths), 5)


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

"""An audited read must leave its audit entry, even if the router exits while its log's disk is full.

The log is on a tmpfs in a private mount namespace. With --control, the disk has space again before the router exits.
"""
import contextlib
import os
import pathlib
import signal
import subprocess
import tempfile

from bulk_line_support import SINGLE_NODE_FLAGS
from full_log_disk_loses_urgent_audit_entry import fill_disk
from local_cluster import poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace

READ_PATH = "/v1/changes"


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup, start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        router, log_path = cluster.routers[0], pathlib.Path(directory, "router.log")
        router.stop_process(signal.SIGTERM)
        router.log_path = str(log_path)
        router.start_process()
        cluster.require_success("POST", "/v1/tokens", {"role": "search"})
        fill_disk(f"{directory}/filler")
        fill_disk(router.log_path)
        assert cluster.send_request("POST", "/v1/tokens", {"role": "search"})[0] == 503
        cluster.require_success("GET", READ_PATH)
        if not is_control:
            router.stop_process(signal.SIGTERM)
        os.remove(f"{directory}/filler")
        return {"has_entry": True}, {"has_entry": poll_until(lambda: READ_PATH in log_path.read_text(), 5)}


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

"""An audited read must be refused or leave its audit entry, even if the router exits while its log's disk is full.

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
from local_cluster import log_event, poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace

READ_PATH = "/v1/changes"


def send_read(is_control: bool) -> tuple[int, bool]:
    """Return the status of the read, and whether the log has its entry."""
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
        status = cluster.send_request("GET", READ_PATH)[0]
        log_event("read:", status)
        assert status in (200, 503), status
        if not is_control:
            router.stop_process(signal.SIGTERM)
        os.remove(f"{directory}/filler")
        return status, poll_until(lambda: READ_PATH in log_path.read_text(), 5)


def run_scenario(is_control: bool) -> tuple[object, object]:
    status, has_entry = send_read(is_control)
    return {"is_served_without_entry": False}, {"is_served_without_entry": status == 200 and not has_entry}


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

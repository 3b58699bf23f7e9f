"""A router with `--log-level warn` must keep the audit entry of a revocation if it exits while its log's disk is full.

The log is on a tmpfs in a private mount namespace. With --truncate, the level is the default, and the log is truncated as by
logrotate's copytruncate. With --control, the router has the default level, and the log is not truncated.
"""
import contextlib
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

from full_log_disk_loses_urgent_audit_entry import fill_disk
from local_cluster import log_event, run_case, start_cluster
from small_disk_support import enter_mount_namespace


def run_scenario(is_control: bool) -> tuple[object, object]:
    is_truncated = "--truncate" in sys.argv
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        path = f"/v1/tokens/{cluster.require_success('POST', '/v1/tokens', {'role': 'search'})['id']}"
        router = cluster.routers[0]
        router.stop_process(signal.SIGTERM)
        router.log_path = f"{directory}/router.log"
        if not is_control and not is_truncated:
            router.argv += ["--log-level", "warn"]
        router.start_process()
        assert cluster.wait_until_healthy()
        if not is_control and is_truncated:
            os.truncate(router.log_path, 0)
        time.sleep(3)  # A fix can allocate the reserve periodically.
        log_event("allocated bytes:", os.stat(router.log_path).st_blocks * 512)
        fill_disk(f"{directory}/filler")
        with open(router.log_path, "ab") as log_file:  # The log's last page has no space either.
            log_file.write(b"\n" * (-log_file.tell() % os.sysconf("SC_PAGE_SIZE")))
        assert cluster.send_request("POST", "/v1/tokens", {"role": "search"})[0] == 503
        cluster.require_success("DELETE", path)
        router.stop_process(signal.SIGTERM)
        return 2, pathlib.Path(router.log_path).read_text().count(path)


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

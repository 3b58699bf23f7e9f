"""`backup prune` must delete old backups from a directory whose filesystem the schedule has filled, so that backups resume.

The old chain takes over a third of the filesystem. With --control, the pruning precedes the last free block.
"""
import itertools
import secrets
import shutil
import subprocess
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster
from small_disk_support import enter_mount_namespace

FILESYSTEM_BYTES = 2816 << 10
ORGS = [f"tenant{index}" for index in range(12)]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as mount_point:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={FILESYSTEM_BYTES}", "tmpfs", mount_point], check=True)
        try:
            return fill_and_prune(mount_point, is_control)
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)


def fill_and_prune(mount_point: str, is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "4") as cluster:
        url = f"file://{mount_point}/search"
        cluster.put_document("manual", 1, secrets.token_hex(600_000))
        assert cluster.run_command("backup", "create", url)[0] == 0
        assert cluster.run_command("backup", "create", url, "--full")[0] == 0
        assert cluster.run_command("backup", "schedule", url, "--every", "1s")[0] == 0
        deadline = time.monotonic() + 90
        for version in itertools.count(1):
            for org in ORGS:
                cluster.put_document("t-1", version, "ticket", org=org)
            time.sleep(0.3)
            if shutil.disk_usage(mount_point).free <= (128 << 10 if is_control else 0):
                break
            assert time.monotonic() < deadline, "the filesystem has not filled"
        time.sleep(2)
        exit_code, output = cluster.run_command("backup", "prune", url, "--keep", "0")
        log_event("backup prune --keep 0:", exit_code, output)
        assert cluster.run_command("backup", "schedule", url, "--every", "1s", "--keep", "1s")[0] == 0
        time.sleep(10)
        log_event(cluster.run_command("backup", "schedule")[1])
        return {"exit_code": 0, "has_space": True}, {"exit_code": exit_code, "has_space": shutil.disk_usage(mount_point).free > 0}


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

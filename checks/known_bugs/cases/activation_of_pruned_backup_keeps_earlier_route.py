"""`restore activate` must wait for the generations of its backup while it can read the repository.

Backup 2 has a cutover to g2. A low disk pauses the target's build, which would otherwise take hours. The primary then prunes backup 2,
which the target has loaded. --control omits the pruning.
"""
import os
import shutil
import tempfile
import threading
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs

# This is between the reserve and twice the reserve.
FREE_BYTES = 450 << 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as primary, start_cluster_on_tmpfs() as target:
        url, filler_path = f"file://{directory}", f"{target.directory}/filler"
        primary.put_document("t-1", 1, "printers")
        assert primary.run_command("backup", "create", url)[0] == 0
        assert target.run_command("restore", url)[0] == 0
        with open(filler_path, "wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(target.directory).free - FREE_BYTES)
        time.sleep(5)
        assert primary.run_command("rebuild", "--scheme", "english", "--cutover")[0] == 0
        assert primary.run_command("backup", "create", url)[0] == 0
        expected = primary.summarize_search("printer")
        assert target.run_command("restore", url)[0] == 0
        assert primary.run_command("backup", "create", url, "--full")[0] == 0
        assert primary.run_command("backup", "create", url)[0] == 0
        time.sleep(2)
        if not is_control:
            assert primary.run_command("backup", "prune", url, "--keep", "1s")[0] == 0
        assert target.require_success("GET", "/v1/generations/g2")["state"] != "ready"

        removal = threading.Timer(3, os.remove, [filler_path])
        removal.start()
        exit_code, output = target.run_command("restore", "activate", "--timeout", "60s")
        removal.join()
        log_event("restore activate:", exit_code, output)
        assert exit_code == 0 and poll_until(lambda: target.require_success("GET", "/v1/generations/g2")["state"] in ("ready", "active"), 30)
        return expected, target.summarize_search("printer")


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

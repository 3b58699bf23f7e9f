"""`restore activate` must open with the route of its backup, also before `upgrade finalize`.

Backup 2 has a cutover to g2. A low disk pauses the target's build, which would otherwise take hours. The primary then prunes backup 2,
which the target has loaded. --control omits the pruning.
"""
import os
import shutil
import tempfile
import threading
import time
from unittest import mock

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs
from upgrade_support import upgrade_cluster

# This is between the reserve and twice the reserve.
FREE_BYTES = 450 << 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    new_binary = os.environ["GENSWITCH_BINARY"]
    with (mock.patch.dict(os.environ, GENSWITCH_BINARY=os.environ["GENSWITCH_5489277E_BINARY"]), tempfile.TemporaryDirectory() as directory,
          start_cluster(*SINGLE_NODE_FLAGS) as primary, start_cluster_on_tmpfs() as target):
        os.environ["GENSWITCH_BINARY"] = new_binary
        upgrade_cluster(target)
        url, filler_path = f"file://{directory}", f"{target.directory}/filler"
        primary.put_document("t-1", 1, "printers")
        assert primary.run_command("backup", "create", url)[0] == 0
        assert target.run_command("restore", url)[0] == 0
        with open(filler_path, "wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(target.directory).free - FREE_BYTES)
        time.sleep(5)
        assert primary.run_command("rebuild", "--scheme", "english", "--cutover")[0] == 0
        assert primary.run_command("backup", "create", url)[0] == 0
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
        assert exit_code == 0 and poll_until(lambda: target.summarize_search("printer")[0] == 200, 30)
        return "g2", target.summarize_search("printer")[1]


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

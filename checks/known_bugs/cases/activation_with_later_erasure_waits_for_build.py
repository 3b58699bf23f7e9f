"""A standby can always be opened with its last complete backup. If it has not built that backup's generation, it serves the previous one.

A low disk pauses the standby's build, which would otherwise take hours. Backup 2 has a cutover. Backup 3 has an erasure, and its chunks are damaged.
--control leaves the erasure out.
"""
import glob
import os
import shutil
import signal
import tempfile
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs

# This is between the reserve and twice the reserve.
FREE_BYTES = 450 << 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as primary, start_cluster_on_tmpfs() as standby:
        url = f"file://{directory}"
        for org in "acme", "shop":
            primary.put_document("first", 1, "ticket", org=org)
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        with open(f"{standby.directory}/filler", "wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(standby.directory).free - FREE_BYTES)
        time.sleep(5)
        assert primary.run_command("rebuild", "--scheme", "english", "--cutover")[0] == 0
        assert primary.run_command("backup", "create", url)[0] == 0
        assert poll_until(lambda: "backup 2 of" in standby.run_command("restore", "status")[1], 20)

        primary.put_document("second", 1, "ticket")
        if not is_control:
            primary.require_success("DELETE", "/v1/orgs/shop")
        standby.nodes[0].send_signal(signal.SIGSTOP)  # The standby must not read backup 3 before it is damaged.
        assert primary.run_command("backup", "create", url)[0] == 0
        for path in glob.glob(f"{directory}/chunks/backups/*3/*"):
            os.truncate(path, 10)
        standby.nodes[0].send_signal(signal.SIGCONT)
        time.sleep(3)
        assert standby.require_success("GET", "/v1/generations/g2")["state"] != "ready"
        exit_code, output = standby.run_command("restore", "activate")
        assert exit_code == 3 and "--backup 2 --activate" in output, output

        exit_code, output = standby.run_command("restore", url, "--backup", "2", "--activate", "--timeout", "40s")
        log_event("restore --backup 2 --activate:", exit_code, output[-250:])
        if exit_code != 0:
            log_event("restore activate:", standby.run_command("restore", "activate", "--timeout", "15s"))
            log_event(standby.run_command("restore", "status")[1])
        return (0, 200), (exit_code, standby.send_request("GET", "/v1/orgs/acme/documents/first")[0])


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

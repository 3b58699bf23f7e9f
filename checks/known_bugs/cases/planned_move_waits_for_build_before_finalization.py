"""A promotion waits for no build, and a low disk does not stop it, also before `upgrade finalize`.

A low disk pauses the standby's build, which would otherwise take hours. Backup 2 has a cutover. The operator follows the runbook of a planned move,
and then tries `restore activate`. --control finalizes the standby's upgrade first.
"""
import os
import shutil
import signal
import tempfile
import time
from unittest import mock

from local_cluster import log_event, poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs
from upgrade_support import upgrade_cluster

# This is between the reserve and twice the reserve.
FREE_BYTES = 450 << 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    new_binary = os.environ["GENSWITCH_BINARY"]
    with (mock.patch.dict(os.environ, GENSWITCH_BINARY=os.environ["GENSWITCH_5489277E_BINARY"]), tempfile.TemporaryDirectory() as directory,
          start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as primary, start_cluster_on_tmpfs() as standby):
        os.environ["GENSWITCH_BINARY"] = new_binary
        upgrade_cluster(standby)
        if is_control:
            assert standby.run_command("upgrade", "finalize")[0] == 0
        url = f"file://{directory}"
        primary.put_document("first", 1, "ticket")
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        with open(f"{standby.directory}/filler", "wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(standby.directory).free - FREE_BYTES)
        time.sleep(5)
        assert primary.run_command("rebuild", "--scheme", "english", "--cutover")[0] == 0
        assert primary.run_command("backup", "create", url)[0] == 0
        assert poll_until(lambda: "backup 2 of" in standby.run_command("restore", "status")[1], 20)
        assert standby.require_success("GET", "/v1/generations/g2")["state"] != "ready"

        # The standby must not load backup 3 before the command. A large increment has the same effect.
        primary.put_document("second", 1, "ticket")
        node = standby.nodes[0]
        node.send_signal(signal.SIGSTOP)
        assert primary.run_command("backup", "create", url)[0] == 0
        chunk_directory = f"{directory}/chunks/backups/000000000003"
        chunk_path = f"{chunk_directory}/{os.listdir(chunk_directory)[0]}"
        os.rename(chunk_path, f"{directory}/chunk")
        node.send_signal(signal.SIGCONT)
        assert poll_until(lambda: "000000000003" in standby.run_command("restore", "status")[1] or "unfinished" in standby.run_command("restore", "status")[1], 20)
        time.sleep(0.3)
        os.rename(f"{directory}/chunk", chunk_path)  # The standby's next attempt is a second after its last.
        exit_code, output = standby.run_command("restore", url, "--backup", "3", "--activate", "--timeout", "15s")
        log_event("restore --backup 3 --activate:", exit_code, output[-250:])
        if exit_code != 0:
            log_event("restore activate:", standby.run_command("restore", "activate", "--timeout", "15s"))
        return 200, standby.send_request("GET", "/v1/orgs/acme/documents/first")[0]


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

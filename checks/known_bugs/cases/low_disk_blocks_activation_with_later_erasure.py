"""A low disk must stop no promotion, including `restore URL --backup N --activate` with the loaded backup and a later erasure.

Needs root: the data directory of one of the standby's three nodes is a tmpfs in a private mount namespace. It has 450 MiB free,
which is under twice the reserve, when the primary takes backup 2, whose chunks are damaged. With --control, that disk does not fill.
"""
import contextlib
import glob
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator

from local_cluster import Cluster, Process, log_event, run_case, start_cluster

FREE_BYTES = 450 << 20
PROMOTION_TIMEOUT = "40s"


@contextlib.contextmanager
def move_to_tmpfs(cluster: Cluster, node: Process) -> Iterator[str]:
    directory = node.get_flag("--data-dir")
    node.stop_process(signal.SIGTERM)
    os.rename(directory, directory + ".old")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m", "tmpfs", directory], check=True)
    try:
        shutil.copytree(directory + ".old", directory, dirs_exist_ok=True)
        node.start_process()
        assert cluster.wait_until_healthy()
        yield directory
    finally:
        node.stop_process()
        subprocess.run(["umount", "--lazy", directory])


def run_scenario(is_control: bool) -> tuple[object, object]:
    with (tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as primary,
          start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as standby, move_to_tmpfs(standby, standby.nodes[2]) as data_directory):
        url = f"file://{directory}/repository"
        for org in "acme", "shop":
            primary.put_document("first", 1, "ticket", org=org)
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        if not is_control:
            with open(f"{data_directory}/filler", "wb") as filler_file:
                os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(data_directory).free - FREE_BYTES)
        time.sleep(5)
        primary.put_document("second", 1, "ticket")
        primary.require_success("DELETE", "/v1/orgs/shop")
        for node in standby.nodes:
            node.send_signal(signal.SIGSTOP)  # The standby must not read backup 2 before it is damaged.
        assert primary.run_command("backup", "create", url)[0] == 0
        for path in glob.glob(f"{directory}/repository/chunks/backups/*2/*"):
            os.truncate(path, 10)
        for node in standby.nodes:
            node.send_signal(signal.SIGCONT)
        time.sleep(5)
        exit_code, output = standby.run_command("restore", url, "--backup", "1", "--activate", "--timeout", PROMOTION_TIMEOUT)
        log_event("restore --backup 1 --activate:", exit_code, output[-250:])
        if exit_code != 0:
            activation_code, output = standby.run_command("restore", "activate", "--timeout", "15s")
            log_event("restore activate:", activation_code, output[-250:])
        log_event(standby.run_command("restore", "status")[1])
        status, response = standby.send_request("GET", "/v1/orgs/acme/documents/first")
        log_event("read:", status, response.get("code"))
        return {"exit_code": 0, "read_status": 200}, {"exit_code": exit_code, "read_status": status}


if __name__ == "__main__":
    if "--in-namespace" not in sys.argv:
        if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
    run_case(run_scenario)

"""As late_volume_loses_last_intact_text, but the disks of both peers are full for 8 s when the volume returns. They know of the damage.

With --control, their disks have space.
"""
import contextlib
import os
import secrets
import shutil
import signal
import subprocess
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from node_disk_support import use_free_space
from small_disk_support import enter_mount_namespace
from unreadable_text_keeps_replica_lagging import flip_bit


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, contextlib.ExitStack() as cleanups:
        word = secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {word} {secrets.token_hex(200_000)}")
        time.sleep(1)
        *peers, holder = cluster.nodes
        mount_points = [f"{cluster.directory}/disk{index}" for index in range(len(peers))]
        for node, mount_point in zip(peers, mount_points):
            os.mkdir(mount_point)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", mount_point], check=True)
            cleanups.callback(subprocess.run, ["umount", "--lazy", mount_point])
            node.stop_process(signal.SIGTERM)
            node.set_flag("--data-dir", shutil.copytree(node.get_flag("--data-dir"), f"{mount_point}/data"))
            node.start_process()
            assert cluster.wait_until_healthy()
        data_directory = holder.get_flag("--data-dir")
        holder.stop_process(signal.SIGTERM)
        for node in peers:
            flip_bit(node.get_flag("--data-dir"), word.encode())
        os.rename(data_directory, data_directory + ".volume")
        holder.start_process()
        time.sleep(8)
        holder.stop_process(signal.SIGTERM)
        shutil.rmtree(data_directory)
        os.rename(data_directory + ".volume", data_directory)
        for mount_point in [] if is_control else mount_points:
            use_free_space(mount_point)
        holder.start_process()
        time.sleep(8)
        for mount_point in [] if is_control else mount_points:
            os.remove(f"{mount_point}/filler")
        offers = [line[:330].rstrip() for line in open(holder.log_path) if "sent texts" in line]
        log_event("\n".join(offers))
        is_readable = poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/old", timeout_seconds=2)[0] == 200, 10)
        return {"is_readable": True}, {"is_readable": is_readable}


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

"""A node must delete `discarded/` on a full disk, although another node has an unreadable text.

The node loses its log on a full disk, and another program takes the freed ballast just after it has rejoined.
The text is damaged on every replica, so the deletion loses nothing. With --control, no text is damaged.
"""
import os
import pathlib
import secrets
import shutil
import signal
import time

from local_cluster import Cluster, poll_until, run_case, start_cluster
from node_disk_support import move_node_to_tmpfs, use_free_space
from small_disk_support import enter_mount_namespace
from unreadable_text_keeps_replica_lagging import flip_bit

DELETION_TIMEOUT_SECONDS = 25  # The documented delay is at most 15 s.


def is_damage_detected(cluster: Cluster) -> bool:
    cluster.send_request("GET", "/v1/orgs/acme/documents/old", timeout_seconds=1)
    return any("no other replica has supplied" in pathlib.Path(node.log_path).read_text() for node in cluster.nodes[:2])


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        word = secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {word}")
        time.sleep(1)
        node = cluster.nodes[2]
        with move_node_to_tmpfs(cluster, node) as mount_point:
            data_directory = node.get_flag("--data-dir")
            node.stop_process(signal.SIGTERM)
            for other in [] if is_control else cluster.nodes:
                flip_bit(other.get_flag("--data-dir"), word.encode())
            assert is_control or poll_until(lambda: is_damage_detected(cluster), 20)
            shutil.rmtree(f"{data_directory}/state/log")
            use_free_space(mount_point)
            node.start_process()
            assert poll_until(lambda: b'"restored snapshot" group=0' in pathlib.Path(node.log_path).read_bytes()[node.start_log_offset:], 20)
            time.sleep(0.3)
            assert os.path.exists(f"{data_directory}/discarded")
            deadline = time.monotonic() + DELETION_TIMEOUT_SECONDS
            while os.path.exists(f"{data_directory}/discarded") and time.monotonic() < deadline:
                use_free_space(mount_point)
                time.sleep(0.01)
            return {"is_deleted": True}, {"is_deleted": not os.path.exists(f"{data_directory}/discarded")}


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

"""Copies of retired nodes that have started a second history must keep it when they meet the original history.

The disks of three nodes are copied, and then replaced by empty ones in turn. The copies start after a reboot, and acknowledge a write.
The later disks, whose map has retired the copies, then start at new addresses. --control leaves them stopped.
"""
import copy
import os
import shutil
import socket
import time

from local_cluster import Process, log_event, poll_until, run_case, start_cluster
from restored_disks_wipe_last_later_node import MARKER, has_marker


def move_to_new_machine(node: Process) -> Process:
    moved = copy.copy(node)
    moved.argv = list(node.argv)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        moved.set_flag("--listen", f"127.0.0.1:{listener.getsockname()[1]}")
    for flag in "--data-dir", "--mark-dir":
        moved.set_flag(flag, f"{node.get_flag(flag)}.later")
    shutil.copytree(node.get_flag("--data-dir"), moved.get_flag("--data-dir"))
    os.mkdir(moved.get_flag("--mark-dir"), 0o700)
    return moved


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        copied_nodes = list(cluster.nodes)
        cluster.put_document("first", 1, "ticket")
        for node in copied_nodes:
            node.save_disk()
            assert cluster.wait_until_healthy()
        for node in copied_nodes:
            node.stop_process()
            shutil.rmtree(node.get_flag("--data-dir"))
            node.start_process()
            time.sleep(2)
            assert cluster.wait_until_healthy()
        time.sleep(5)  # The control group retires the last identity, and the nodes store that map.
        for process in cluster.routers + copied_nodes:
            process.stop_process()
        later_nodes = [move_to_new_machine(node) for node in copied_nodes]
        cluster.nodes += later_nodes

        for node in copied_nodes:
            node.remove_mark()
            node.restore_disk()
            node.start_process()
        cluster.routers[0].start_process()
        cluster.put_document("second", 1, MARKER)
        assert poll_until(lambda: all(map(has_marker, copied_nodes)), 10)
        for node in [] if is_control else later_nodes:
            node.set_flag("--join", ",".join(other.get_flag("--listen") for other in cluster.nodes))
            node.start_process()
        time.sleep(25)
        log_event("the copies have exited:", [node.has_exited() for node in copied_nodes])
        for node in copied_nodes:
            node.stop_process()
        return {"has_acknowledged_write": True}, {"has_acknowledged_write": any(map(has_marker, copied_nodes))}


if __name__ == "__main__":
    run_case(run_scenario)

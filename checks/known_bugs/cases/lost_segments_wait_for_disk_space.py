"""A node crashes after a cutover, and loses its segments on a disk that is too full for builds. It must index the active generation again.

Requires user namespaces. With --control, the disk has space.
"""
import os
import shutil
import time

from local_cluster import poll_until, run_case
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs

# Between the reserve and twice the reserve, a node accepts edits and pauses builds.
FREE_BYTES = 400 << 20


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster_on_tmpfs() as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{index}", "version": 1, "body": f"ticket{index} " + "text " * 400,
                             "acl": {"version": 1, "allow": ["everyone"]}} for index in range(500)])
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/cutover")
        time.sleep(3)  # The node stores its cluster map.
        node = cluster.nodes[0]
        node.stop_process()
        shutil.rmtree(f"{node.get_flag('--data-dir')}/state/replicas/segments")
        if not is_control:
            with open(f"{cluster.directory}/filler", "wb") as filler_file:
                os.posix_fallocate(filler_file.fileno(), 0, shutil.disk_usage(cluster.directory).free - FREE_BYTES)
        node.start_process()
        expected = (200, "g2", "stale=False", [("t7", 1)])
        poll_until(lambda: cluster.summarize_search("ticket7") == expected, 15)
        return expected, cluster.summarize_search("ticket7")


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)

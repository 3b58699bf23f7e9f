#!/usr/bin/env python3
"""A corrupt log whose end is unreadable and a reboot of all nodes stop the cluster, although two disks are intact.

With --control, the end of the corrupt log is intact.
"""
import glob
from pathlib import Path

from local_cluster import poll_until, run_case, start_cluster

SECTOR_BYTES = 512
SALT_OFFSET = 16


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        cluster.build_generation("g2")
        assert cluster.wait_until_healthy()
        for node in cluster.nodes:
            node.stop_process()
        for node in cluster.nodes:
            node.remove_mark()
        path = Path(max(glob.glob(cluster.nodes[2].get_flag("--data-dir") + "/state/log/*.wal")))
        content = bytearray(path.read_bytes())
        content[SALT_OFFSET] ^= 1
        if not is_control:
            end = len(content.rstrip(b"\0"))
            content[end - SECTOR_BYTES:end] = b"\xff" * SECTOR_BYTES
        path.write_bytes(content)
        for node in cluster.nodes:
            node.start_process()
        is_served = poll_until(lambda: cluster.summarize_search()[0] == 200, 45 if is_control else 15)
        assert not any(node.has_exited() for node in cluster.nodes[:2])
        return "is_served=True", f"is_served={is_served}"


if __name__ == "__main__":
    run_case(run_scenario)

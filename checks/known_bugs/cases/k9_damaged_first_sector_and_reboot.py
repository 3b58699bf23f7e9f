#!/usr/bin/env python3
"""A damaged sector with all incarnation records of a log and a reboot of all nodes stop the cluster, although two disks are intact.

With --control, the other two machines do not reboot.
"""
import glob
import sys
import traceback
from pathlib import Path

from local_cluster import poll_until, start_cluster

SECTOR_BYTES = 512


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        cluster.build_generation("g2")  # Both groups get records after the first sector.
        assert cluster.wait_until_healthy()
        for node in cluster.nodes:
            node.stop_process()
        for node in cluster.nodes[2:] if is_control else cluster.nodes:
            node.remove_mark()
        path = Path(max(glob.glob(cluster.nodes[2].get_flag("--data-dir") + "/state/log/*.wal")))
        content = bytearray(path.read_bytes())
        content[:SECTOR_BYTES] = bytes(SECTOR_BYTES)
        path.write_bytes(content)
        for node in cluster.nodes:
            node.start_process()
        is_served = poll_until(lambda: cluster.summarize_search()[0] == 200, 45 if is_control else 15)
        assert not any(node.has_exited() for node in cluster.nodes[:2])
        return "is_served=True", f"is_served={is_served}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

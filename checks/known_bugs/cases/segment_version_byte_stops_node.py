"""Damage to several bits of a segment file's version byte (offset 4) must cause only reindexing.

--control damages the magic number (offset 3).
"""
import glob
import signal
import sys
import traceback
from pathlib import Path

from local_cluster import poll_until, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as cluster:
        [node] = cluster.nodes
        cluster.put_document("t-1", 1, "ticket")
        pattern = node.get_flag("--data-dir") + "/state/replicas/segments/*/*/*.seg"
        assert poll_until(lambda: glob.glob(pattern), 60)
        node.stop_process(signal.SIGTERM)
        [path] = map(Path, glob.glob(pattern))
        content = bytearray(path.read_bytes())
        content[3 if is_control else 4] ^= 0x70
        path.write_bytes(content)
        node.start_process()
        assert poll_until(lambda: node.has_exited(1) or cluster.summarize_search()[-1] == [("t-1", 1)], 45)
        return "has_exited=False", f"has_exited={node.has_exited(5)}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

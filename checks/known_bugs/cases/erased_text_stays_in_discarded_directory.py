"""Erased text must leave the data that a node has moved aside after damage, also while a majority is lost.

With --control, the other two nodes keep running.
"""
import contextlib
import sys
import traceback
from pathlib import Path

from local_cluster import poll_until, start_cluster

MARKER = "confidentialmarker"
TIMEOUT_SECONDS = 65


def has_marker(directory: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(path.is_file() and MARKER.encode() in path.read_bytes() for path in directory.rglob("*"))
    return True  # A file was moved during the search.


def run_scenario(is_control: bool) -> bool:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        _, lost_node, damaged_node = cluster.nodes
        directory = Path(damaged_node.get_flag("--data-dir"))
        cluster.put_document("secret", 1, MARKER)
        assert poll_until(lambda: has_marker(directory / "state/log"), 30)
        damaged_node.stop_process()
        cluster.require_success("DELETE", "/v1/orgs/acme")
        if not is_control:
            lost_node.stop_process()
        (directory / "state/identity").write_bytes(b"damaged")
        damaged_node.start_process()
        is_removed = poll_until(lambda: not has_marker(directory), TIMEOUT_SECONDS)
        assert not damaged_node.has_exited() and (is_removed or has_marker(directory / "discarded"))
    print(f"expected: is_removed=True; actual: is_removed={is_removed}")
    return is_removed


if __name__ == "__main__":
    try:
        has_passed = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if has_passed else 1)

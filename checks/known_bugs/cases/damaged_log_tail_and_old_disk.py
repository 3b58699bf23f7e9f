"""A revocation must not be lost silently if damage destroys it at the end of one log, and its other copy is on a restored disk.

Both machines reboot. --control does not restore the disk.
"""
import glob
import sys
import traceback
from pathlib import Path

from local_cluster import log_event, poll_until, start_cluster

BODY_MARKER, ACL_MARKER = "firstticketbody", "revocationmarker"


def damage_log(data_directory: str) -> None:
    """Flip a bit of the put, so that the log is salvaged, and invert every byte from the revocation on."""
    path = Path(max(glob.glob(f"{data_directory}/state/log/*.wal")))
    content = bytearray(path.read_bytes())
    content[content.index(BODY_MARKER.encode())] ^= 1
    tail_offset = content.index(ACL_MARKER.encode())
    path.write_bytes(content[:tail_offset] + bytes(byte ^ 0xFF for byte in content[tail_offset:]))


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        damaged_node, restored_node, lagging_node = cluster.nodes
        assert cluster.wait_until_healthy()
        cluster.put_document("t-1", 1, f"ticket {BODY_MARKER}")
        restored_node.save_disk()
        assert cluster.wait_until_healthy()
        lagging_node.stop_process()
        cluster.require_success("PUT", "/v1/orgs/acme/documents/t-1/acl", {"version": 2, "allow": [f"user:{ACL_MARKER}"]})
        for node in damaged_node, restored_node:
            node.stop_process()
            node.remove_mark()
        damage_log(damaged_node.get_flag("--data-dir"))
        if not is_control:
            restored_node.restore_disk()
        for node in cluster.nodes:
            node.start_process()
        poll_until(lambda: cluster.summarize_search()[0] == 200, 45)
        status = cluster.send_request("GET", "/v1/orgs/acme/documents/t-1?user=ann")[0]
        log_event(f"status of ann's read: {status}")
        assert status in ((200, 404) if is_control else (200, 404, 503)), status
        return "is_leaked=False", f"is_leaked={status == 200}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

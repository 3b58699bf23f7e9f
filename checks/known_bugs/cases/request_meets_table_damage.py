"""One node is down, and a write on another meets one flipped bit in a table. The cluster must keep serving.

With --control, no bit is flipped.
"""
import json
import os
import sys
import traceback
from pathlib import Path

from local_cluster import poll_until, start_cluster

SCRUB_MESSAGE = "removed deleted data"


def run_scenario(is_control: bool) -> bool:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        _, missing_node, damaged_node = cluster.nodes
        log_path = Path(damaged_node.log_path)
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{index}", "version": 1, "body": "ticket"} for index in range(3000)])
        # The scrub after an erasure flushes and compacts all tables.
        cluster.require_success("DELETE", "/v1/orgs/unused1")
        assert poll_until(lambda: SCRUB_MESSAGE in log_path.read_text(), 120)
        missing_node.stop_process()
        if not is_control:
            table_path = max(Path(damaged_node.get_flag("--data-dir")).glob("state/replicas/store/*.sst"), key=os.path.getsize)
            offset = table_path.stat().st_size * 3 // 10  # A block of documents.
            with table_path.open("r+b") as table_file:
                os.pwrite(table_file.fileno(), bytes([os.pread(table_file.fileno(), 1, offset)[0] ^ 1]), offset)
        edits = [json.dumps({"op": "put", "org": "acme", "id": f"t{index}", "version": 2, "body": "edited"}) for index in range(3000)]
        cluster.send_request("POST", "/v1/bulk", "\n".join(edits).encode())
        return poll_until(lambda: cluster.summarize_search(org="other")[0] == 200, 20)


if __name__ == "__main__":
    try:
        is_served = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: is_served=True; actual: is_served={is_served}")
    sys.exit(0 if is_served else 1)

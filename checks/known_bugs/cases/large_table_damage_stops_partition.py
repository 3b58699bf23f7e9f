"""One node is down, and a write on another meets 64 KiB of zeros in a table. The partition must accept that write.

With --control, the damage has 4 KiB, which the parity repairs.
"""
import json
import os
from pathlib import Path

from local_cluster import log_event, poll_until, run_case, start_cluster

DOCUMENT_COUNT = 6000


def list_puts(version: int) -> list[dict[str, object]]:
    return [{"op": "put", "org": "acme", "id": f"t{index}", "version": version, "body": "ticket", "attributes": {"key": os.urandom(30).hex()}}
            for index in range(DOCUMENT_COUNT)]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        _, missing_node, damaged_node = cluster.nodes
        log_path = Path(damaged_node.log_path)
        cluster.write_bulk(list_puts(1))
        # The scrub after an erasure flushes and compacts all tables.
        cluster.require_success("DELETE", "/v1/orgs/unused")
        assert poll_until(lambda: "removed deleted data" in log_path.read_text(), 120)
        missing_node.stop_process()
        table_path = max(Path(damaged_node.get_flag("--data-dir")).glob("state/replicas/store/*.sst"), key=os.path.getsize)
        with table_path.open("r+b") as table_file:
            os.pwrite(table_file.fileno(), bytes(4096 if is_control else 65536), table_path.stat().st_size * 3 // 10)  # Blocks of documents.
        edits = "\n".join(map(json.dumps, list_puts(2))).encode()

        def try_edits() -> bool:
            status, response = cluster.send_request("POST", "/v1/bulk", edits, timeout_seconds=10)
            return status == 200 and all(item["status"] == 200 for item in response["items"])

        is_writable = poll_until(try_edits, 15)
        damage_lines = [line[:250] for line in log_path.read_text().splitlines() if table_path.stem in line]
        log_event(damage_lines[:3])
        assert damage_lines, "no read met the damage"
        return {"is_writable": True}, {"is_writable": is_writable}


if __name__ == "__main__":
    run_case(run_scenario)

"""A node exits with "EOF" if a write reads a table that was truncated while the node ran.

--control overwrites the same bytes with zeros, after which the node rejoins under a new identity without exiting.
"""
import glob
import os
import random

from local_cluster import log_event, poll_until, run_case, start_cluster

DOCUMENT_COUNT = 6000


def format_line(index: int, version: int) -> dict[str, object]:
    return {"op": "put", "org": f"org{index % 6}", "id": f"d{index}", "version": version, "body": "ticket",
            "attributes": {"key": random.Random(index).randbytes(60).hex()}, "acl": {"version": version, "allow": ["everyone"]}}


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--partitions", "3") as cluster:
        node = cluster.nodes[2]
        cluster.write_bulk([format_line(index, 1) for index in range(DOCUMENT_COUNT)])
        # An erasure rewrites the tables, so their blocks are not cached.
        cluster.put_document("d", 1, "ticket", org="erased")
        cluster.require_success("DELETE", "/v1/orgs/erased")
        assert poll_until(lambda: "removed deleted data" in open(node.log_path).read(), 90)
        path = max(glob.glob(f"{node.get_flag('--data-dir')}/state/replicas/store/*.sst"), key=os.path.getsize)
        size = os.path.getsize(path)
        with open(path, "r+b") as table:
            table.seek(size // 2)
            if is_control:
                table.write(bytes(size - size // 2))
            else:
                table.truncate()
        cluster.write_bulk([format_line(index, 2) for index in range(0, DOCUMENT_COUNT, 7)])
        has_exited = node.has_exited(10)
        assert has_exited or poll_until(lambda: "rejoining under a new identity" in open(node.log_path).read(), 40), "no read met the damage"
        log_event([line[:160] for line in open(node.log_path) if line.startswith("Error") or "level=ERROR" in line][:3])
        return {"has_exited": False}, {"has_exited": has_exited}


if __name__ == "__main__":
    run_case(run_scenario)

"""One refused record without an ID must not let an import expose the attributes that a withheld update was to replace.

Line 1 lacks its id, so the 110,000 set_acl lines after it are withheld. So is the redaction of t-17, and a put with an ACL follows
in a later batch. With --control, there are 90,000 set_acl lines.
"""
import json
from pathlib import Path
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import run_case, start_cluster

SECRET = "hunter2"
BATCH_RECORD_COUNT = 2000


def build_acl_lines(prefix: str, line_count: int) -> list[dict[str, Any]]:
    return [{"op": "set_acl", "id": f"{prefix}-{index}"} | build_acl(1, "group:agents") for index in range(line_count)]


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    put = build_put(8, "A ticket", attributes={"password": SECRET})
    lines: list[dict[str, Any]] = [
        {"op": "put", "version": 1, "body": "Another ticket"},
        *build_acl_lines("a", 90_000 if is_control else 110_000),
        put,
        {"op": "set_attributes", "id": "t-17", "version": 9, "attributes": {"password": "redacted"}},
        *build_acl_lines("b", BATCH_RECORD_COUNT),
        put | {"acl": build_acl(2, "everyone")},
    ]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "group:agents"))]) == [200]
        Path(cluster.directory, "input.ndjson").write_text("\n".join(map(json.dumps, lines)))
        exit_code, output = cluster.run_command("import", "input.ndjson", "--org", "acme", timeout=120)
        response = cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")
        print(f"{exit_code=}", output, "read as eve:", response)
        assert exit_code in (3, 5)
        return False, SECRET in str(response)


if __name__ == "__main__":
    run_case(run_scenario)

"""A line whose integer id is truncated and followed by NUL bytes, as after a crash of its writer, has no readable id, so no put may pass it.

A set_acl of document 1734 ends after `"id": 17`. The next put adds a password, and repeats the first ACL. With --control, no NUL byte follows.
"""
import json
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    restriction = '{"op": "set_acl", "id": 17' + ("" if is_control else "\0" * 64)
    lines = [restriction, json.dumps(build_put(8, f"The password is {SECRET}.", id=1734, acl=build_acl(1, "everyone")))]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", id="1734", acl=build_acl(1, "everyone"))]) == [200]
        Path(cluster.directory, "changes.ndjson").write_text("\n".join(lines) + "\n")
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", timeout=60)
        log_event(exit_code, output)
        assert exit_code in (0, 3, 5)
        return False, SECRET in str(cluster.send_request("GET", "/v1/orgs/acme/documents/1734?user=eve"))


if __name__ == "__main__":
    run_case(run_scenario)

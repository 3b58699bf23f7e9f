"""A plain document must not expose its text behind a truncated set_acl that would have superseded its ACL.

The set_acl has sorted keys and version 20, and ends within its id. The plain document has version 8. With --control, the set_acl is complete.
"""
import json
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    restriction = json.dumps({"op": "set_acl", "id": "t-17"} | build_acl(20, "group:legal"), sort_keys=True)
    document = {"id": "t-17", "version": 8, "body": f"The password is {SECRET}.", "allow": ["everyone"]}
    lines = [restriction if is_control else restriction[:restriction.index("t-17") + 2], json.dumps(document)]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "everyone"))]) == [200]
        Path(cluster.directory, "changes.ndjson").write_text("\n".join(lines) + "\n")
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", timeout=60)
        log_event(exit_code, output)
        assert exit_code in (0, 3, 5)
        return False, SECRET in str(cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve"))


if __name__ == "__main__":
    run_case(run_scenario)

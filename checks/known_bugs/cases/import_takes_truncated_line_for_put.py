"""A truncated line whose op is unreadable may be a set_acl or an attribute update, so no put of the import may pass it.

The file has sorted keys, so op follows id. A set_acl that restricts t-17 to group:legal ends within its id. The next put adds a password,
and repeats the document's first ACL. With --control, op is the first member, and the line ends at the same position of its id.
"""
import json
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    first_acl = build_acl(1, "everyone")
    restriction = json.dumps({"op": "set_acl", "id": "t-17"} | build_acl(2, "group:legal"), sort_keys=not is_control)
    lines = [restriction[:restriction.index("t-17") + 2], json.dumps(build_put(8, f"The password is {SECRET}.", acl=first_acl), sort_keys=True)]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=first_acl)]) == [200]
        Path(cluster.directory, "changes.ndjson").write_text("\n".join(lines) + "\n")
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", timeout=60)
        log_event(exit_code, output)
        assert exit_code in (3, 5)
        return False, SECRET in str(cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve"))


if __name__ == "__main__":
    run_case(run_scenario)

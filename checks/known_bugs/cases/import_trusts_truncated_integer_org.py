"""A line that ends within an integer org has no readable organization, so no put of the import may pass it.

A set_acl of organization 1734 ends after `"org": 17`. The next put adds a password, and repeats the document's first ACL. With --control, the org is a string.
"""
import json
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    org = "1734" if is_control else 1734
    restriction = json.dumps({"op": "set_acl", "id": "t-17", "org": org} | build_acl(2, "group:legal"))
    lines = [restriction[:restriction.index("1734") + 2], json.dumps(build_put(8, f"The password is {SECRET}.", org=org, acl=build_acl(1, "everyone")))]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "1734", [build_put(7, "A ticket", acl=build_acl(1, "everyone"))]) == [200]
        Path(cluster.directory, "changes.ndjson").write_text("\n".join(lines) + "\n")
        exit_code, output = cluster.run_command("import", "changes.ndjson", timeout=60)
        log_event(exit_code, output)
        assert exit_code in (0, 3, 5)
        return False, SECRET in str(cluster.send_request("GET", "/v1/orgs/1734/documents/t-17?user=eve"))


if __name__ == "__main__":
    run_case(run_scenario)

"""A malformed line whose op is unreadable may be a set_acl, so no put of the import may pass it, also if the line ends with a brace.

An interrupted writer has left the start of a set_acl that restricts t-17 to group:legal, and its successor has appended a plain document to that line.
A second organization has the whole set_acl with single quotes. The next put adds a password, and repeats the document's first ACL.
With --control, both lines are only the start of the set_acl.
"""
import json
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    first_acl = build_acl(1, "everyone")
    restriction = json.dumps({"op": "set_acl", "id": "t-17"} | build_acl(2, "group:legal"), sort_keys=True)
    prefix = restriction[:restriction.index("legal")]
    line_by_org = {"appended": prefix + json.dumps({"id": "t-9", "version": 1, "body": "A ticket"}, sort_keys=True), "quoted": restriction.replace('"', "'")}
    exposed_orgs = []
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        for org, line in line_by_org.items():
            assert send_lines(cluster, org, [build_put(7, "A ticket", acl=first_acl)]) == [200]
            lines = [json.dumps({"op": "delete", "id": "t-1", "version": 1}), prefix if is_control else line, json.dumps(build_put(8, f"The password is {SECRET}.", acl=first_acl))]
            Path(cluster.directory, f"{org}.ndjson").write_text("\n".join(lines) + "\n")
            exit_code, output = cluster.run_command("import", f"{org}.ndjson", "--org", org, timeout=60)
            log_event(exit_code, output)
            assert exit_code in (3, 5)
            if SECRET in str(cluster.send_request("GET", f"/v1/orgs/{org}/documents/t-17?user=eve")):
                exposed_orgs.append(org)
    return [], exposed_orgs


if __name__ == "__main__":
    run_case(run_scenario)

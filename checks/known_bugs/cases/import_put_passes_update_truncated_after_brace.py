"""No put of an import may pass a truncated attribute update, also if that line ends with the brace of its attributes.

The file has sorted keys. An update of version 9 redacts an attribute of t-17. The next record is a put of version 8 that has the attribute and a wider ACL.
With --control, the line ends one byte earlier.
"""
import json
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    redaction = json.dumps({"op": "set_attributes", "id": "t-17", "version": 9, "attributes": {"password": "redacted"}}, sort_keys=True)
    put = build_put(8, "A ticket", attributes={"password": SECRET}, acl=build_acl(2, "everyone"))
    lines = [redaction[:redaction.index("}") + (0 if is_control else 1)], json.dumps(put, sort_keys=True)]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "group:legal"))]) == [200]
        Path(cluster.directory, "changes.ndjson").write_text("\n".join(lines) + "\n")
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", timeout=60)
        log_event(exit_code, output)
        assert exit_code in (3, 5)
        return False, SECRET in str(cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve"))


if __name__ == "__main__":
    run_case(run_scenario)

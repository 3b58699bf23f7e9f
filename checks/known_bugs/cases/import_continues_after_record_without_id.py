"""One document without an id must not stop an import of whole documents, and no later record may expose what it was to replace.

The record is a redaction of t-17, which a later set_acl and a later membership change would publish. Each of the other documents has
an ACL with its own version. With --control, the record has its id.
"""
import json
from pathlib import Path
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_addition, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster

SECRET = "hunter2"
# More than one batch of the import.
DOCUMENT_COUNT = 2100


def run_scenario(is_control: bool) -> tuple[tuple[list[int], bool], tuple[list[int], bool]]:
    redaction: dict[str, Any] = {"version": 8, "body": "Redacted", "attributes": {"group": "billing"}} | ({"id": "t-17"} if is_control else {})
    documents = [{"id": f"d-{index}", "version": 1 + index % 9, "body": "A ticket", "acl": build_acl(1, "everyone")} for index in range(DOCUMENT_COUNT)]
    grants = [{"op": "set_acl", "id": "t-17"} | build_acl(2, "group:agents", "everyone"), build_addition("eve")]
    records = [redaction, documents[0], *grants, *documents[1:-1], *grants, documents[-1]]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, f"The password is {SECRET}.", acl=build_acl(1, "group:agents"))]) == [200]
        Path(cluster.directory, "dump.ndjson").write_text("".join(json.dumps(record) + "\n" for record in records))
        exit_code, output = cluster.run_command("import", "dump.ndjson", "--org", "acme", timeout=180)
        log_event(exit_code, output)
        assert exit_code == (0 if is_control else 5)
        statuses = [cluster.send_request("GET", f"/v1/orgs/acme/documents/d-{index}?user=eve")[0] for index in (0, 1, 1000, DOCUMENT_COUNT - 1)]
        return ([200] * 4, False), (statuses, SECRET in str(cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")))


if __name__ == "__main__":
    run_case(run_scenario)

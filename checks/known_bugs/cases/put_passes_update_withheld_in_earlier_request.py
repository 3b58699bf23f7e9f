"""A sender that repeats the invalid line before its next request must not expose the attributes that a withheld update was to replace.

These are the lines of grant_of_put_passes_withheld_update in two requests. The second starts with the line that got 400, as
"Later requests" in docs/failed-writes.md prescribes. With --control, all lines are in one request.
"""
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    invalid_line: dict[str, Any] = {"op": "put", "version": 1, "body": "Another ticket"}
    put = build_put(8, "A ticket", attributes={"password": SECRET})
    first_lines = [invalid_line, put, {"op": "set_attributes", "id": "t-17", "version": 9, "attributes": {"password": "redacted"}}]
    grant = put | {"acl": build_acl(2, "everyone")}
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "group:agents"))]) == [200]
        requests = [[*first_lines, grant]] if is_control else [first_lines, [invalid_line, grant]]
        statuses = [send_lines(cluster, "acme", lines) for lines in requests]
        response = cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")
        print("statuses:", statuses, "read as eve:", response)
        assert statuses[0][0] == 400
        return False, SECRET in str(response)


if __name__ == "__main__":
    run_case(run_scenario)

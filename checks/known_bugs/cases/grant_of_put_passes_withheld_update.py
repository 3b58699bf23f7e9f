"""The ACL of a put must not expose the attributes that an earlier, withheld update of its document was to replace.

Line 1 concerns another document and lacks its id. The other lines are valid: a put, a redaction of its attributes, and the same put with a wider ACL.
With --control, the grant is a set_acl line, which is withheld.
"""
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    put = build_put(8, "A ticket", attributes={"password": SECRET})
    lines: list[dict[str, Any]] = [
        {"op": "put", "version": 1, "body": "Another ticket"},
        put,
        {"op": "set_attributes", "id": "t-17", "version": 9, "attributes": {"password": "redacted"}},
        {"op": "set_acl", "id": "t-17"} | build_acl(2, "everyone") if is_control else put | {"acl": build_acl(2, "everyone")},
    ]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "group:agents"))]) == [200]
        statuses = send_lines(cluster, "acme", lines)
        response = cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")
        print("statuses:", statuses, "read as eve:", response)
        assert statuses[0] == 400
        return False, SECRET in str(response)


if __name__ == "__main__":
    run_case(run_scenario)

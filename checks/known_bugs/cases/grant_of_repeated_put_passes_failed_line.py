"""A put that repeats the stored content must not expose, through its ACL, what an earlier failed line of the request was to replace.

Likewise, a put that repeats the stored ACL must not show its text to readers whom a failed set_acl was to remove.
With --control, each last line has only the register that it changes, and is withheld.
"""
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import run_case, start_cluster

SECRET = "hunter2"


def build_update(version: int, **attributes: Any) -> dict[str, Any]:
    return {"op": "set_attributes", "id": "t-17", "version": version, "attributes": attributes}


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    secret_attribute, secret_text = build_put(7, "A ticket", attributes={"password": SECRET}), build_put(7, f"The password is {SECRET}.")
    # Each value is the stored put and the line that fails to remove its secret.
    lines_by_org = {
        "invalid-update": (secret_attribute, build_update(8, assignee={"name": "ann"})),
        "conflicting-update": (secret_attribute, build_update(7)),
        "invalid-put": (secret_text, build_put(8, "The password is redacted.", content_type="text/markdown")),
        "conflicting-put": (secret_text, build_put(7, "The password is redacted.")),
    }
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        for org, (stored_put, failed_line) in lines_by_org.items():
            assert send_lines(cluster, org, [stored_put | {"acl": build_acl(1, "group:agents")}]) == [200]
            grant = {"op": "set_acl", "id": "t-17"} | build_acl(2, "everyone") if is_control else stored_put | {"acl": build_acl(2, "everyone")}
            statuses = send_lines(cluster, org, [failed_line, grant])
            print(org, statuses)
            assert statuses[0] in (400, 409)
        assert send_lines(cluster, "invalid-acl", [build_put(7, "A ticket", acl=build_acl(1, "everyone"))]) == [200]
        edit = build_put(8, f"The password is {SECRET}.") | ({} if is_control else {"acl": build_acl(1, "everyone")})
        statuses = send_lines(cluster, "invalid-acl", [{"op": "set_acl", "id": "t-17"} | build_acl(2, "legal"), edit])
        print("invalid-acl", statuses)
        assert statuses[0] == 400
        return [], [org for org in [*lines_by_org, "invalid-acl"] if SECRET in str(cluster.send_request("GET", f"/v1/orgs/{org}/documents/t-17?user=eve"))]


if __name__ == "__main__":
    run_case(run_scenario)

"""After a line without an id, a put with an ACL must not expose a text below the refused_edits of an earlier, withheld set_acl.

Line 1 concerns another document and lacks its id. Line 2 awaits version 9. Line 3 is version 8 with a newer ACL.
With --control, line 1 is valid, and the document stays hidden until version 9.
"""
import json
import urllib.request
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, encode_lines, send_lines
from local_cluster import run_case, start_cluster

SECRET = "hunter2"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    lines: list[dict[str, Any]] = [
        {"op": "put", "version": 1, "body": "Another ticket"} | ({"id": "t-1"} if is_control else {}),
        {"op": "set_acl", "id": "t-17"} | build_acl(2, "group:customers", refused_edits=[{"version": 9, "content_hash": "1234abcd"}]),
        build_put(8, f"The password is {SECRET}.", acl=build_acl(3, "everyone")),
    ]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [build_put(7, "A ticket", acl=build_acl(1, "group:agents"))]) == [200]
        request = urllib.request.Request(f"http://{cluster.routers[0].get_flag('--listen')}/v1/bulk", encode_lines("acme", lines),
                                         {"Authorization": f"Bearer {cluster.token}", "Genswitch-Withholding": "true"})
        with urllib.request.urlopen(request, timeout=45) as bulk_response:
            statuses = [item["status"] for item in json.load(bulk_response)["items"]]
        response = cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")
        print("statuses:", statuses, "read as eve:", response)
        assert statuses[:2] == ([200, 200] if is_control else [400, 424])
        return False, SECRET in str(response)


if __name__ == "__main__":
    run_case(run_scenario)

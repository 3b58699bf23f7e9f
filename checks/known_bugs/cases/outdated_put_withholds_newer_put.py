"""The error of a put that is withheld after a line without an id must name that line, and not one that has succeeded.

A redelivered, outdated put precedes it. With --control, that put is omitted.
"""
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, encode_lines, send_lines
from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    stored_put = build_put(7, "A ticket", acl=build_acl(1, "everyone"))
    lines: list[dict[str, Any]] = [
        {"op": "put", "version": 1, "body": "Another ticket"},
        build_put(8, "A ticket", acl=build_acl(2, "everyone")),
        *([] if is_control else [stored_put]),
        build_put(9, "A ticket", acl=build_acl(3, "everyone")),
    ]
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert send_lines(cluster, "acme", [stored_put]) == [200]
        items = cluster.require_success("POST", "/v1/bulk", encode_lines("acme", lines))["items"]
        print([(item["status"], item.get("detail")) for item in items])
        assert items[0]["status"] == 400
        details = [item["detail"] for item in items[1:] if item["status"] != 200]
        assert send_lines(cluster, "acme", [lines[0] | {"id": "t-1"}, *lines[1:]]) == [200] * len(lines)
        return [], [detail for detail in details if "after line 1," not in detail]


if __name__ == "__main__":
    run_case(run_scenario)

"""The changes of the feed are documented as bulk lines with a position, so bulk must accept them once that is removed.

In the source, t-17 awaits version 9 when its put, its attribute update or its delete of version 8 arrives, and bob is then removed.
Each organization's feed is sent to a second cluster. --control omits the await_text.
"""
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_addition, build_put, send_lines
from local_cluster import Cluster, log_event, run_case, start_cluster

EDITS: dict[str, dict[str, Any]] = {
    "put": build_put(8, "ticket, edited"),
    "set_attributes": {"op": "set_attributes", "id": "t-17", "version": 8, "attributes": {"status": "closed"}},
    "delete": {"op": "delete", "id": "t-17", "version": 8},
}


def forward_changes(source: Cluster, target: Cluster, org: str, after: str) -> tuple[str, list[int]]:
    """Return the next position and the status of each line."""
    page = source.require_success("GET", f"/v1/changes?org={org}&after={after}")
    assert page["caught_up"]
    lines = [{name: value for name, value in change.items() if name != "position"} for change in page["changes"]]
    statuses = send_lines(target, org, lines)
    for line, status in zip(lines, statuses):
        log_event(status, line)
    return page["next"], statuses


def run_scenario(is_control: bool) -> tuple[dict[str, list[int]], dict[str, list[int]]]:
    with start_cluster(*SINGLE_NODE_FLAGS) as source, start_cluster(*SINGLE_NODE_FLAGS) as target:
        failures = {}
        for org, edit in EDITS.items():
            assert send_lines(source, org, [build_put(7, "ticket", acl=build_acl(1, "group:agents")), build_addition("bob")]) == [200, 200]
            after, _ = forward_changes(source, target, org, "")
            lines = [] if is_control else [{"op": "await_text", "id": "t-17", "version": 9}]
            assert set(send_lines(source, org, lines + [edit, build_addition("bob") | {"op": "remove_member", "version": 2}])) == {200}
            failures[org] = [status for status in forward_changes(source, target, org, after)[1] if status != 200]
        return {org: [] for org in EDITS}, failures


if __name__ == "__main__":
    run_case(run_scenario)

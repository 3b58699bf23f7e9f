"""At cluster version 1, a corrected request must reopen every register that its withheld lines have closed.

The ACL of t-17 and the membership of eve have been repaired, so the sender names their epoch. It replays the last two writes of
each, which are stored, with an invalid line between them, and then without it. --control omits the epoch.
"""
import os
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_addition, build_put, search_snippets, send_lines
from local_cluster import Cluster, log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster

STUCK_VERSION = 1767225600000
ACL_LINES: list[dict[str, Any]] = [{"op": "set_acl", "id": "t-17"} | build_acl(version, "group:agents", f"user:u{version}") for version in (2, 3)]
MEMBERSHIP_LINES: list[dict[str, Any]] = [build_addition("eve") | {"op": "remove_member", "version": 2}, build_addition("eve") | {"version": 3}]


def repair_register(cluster: Cluster, org: str, name: dict[str, str], line: dict[str, Any]) -> None:
    assert send_lines(cluster, org, [line | {"version": STUCK_VERSION}]) == [200]
    begin = cluster.require_success("POST", f"/v1/orgs/{org}/repairs", name | {"stuck_version": STUCK_VERSION, "min_stuck_version": STUCK_VERSION, "if_epoch": 0})
    cluster.require_success("POST", f"/v1/orgs/{org}/repairs/complete", {"repair_token": begin["repair_token"], "write": line})


def run_scenario(is_control: bool) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        snippets = {}
        for org, name, lines in (("acl", {"id": "t-17"}, ACL_LINES), ("membership", {"group": "agents", "principal": "user:eve"}, MEMBERSHIP_LINES)):
            assert send_lines(cluster, org, [build_put(1, "ticket", acl=build_acl(1, "group:agents")), build_addition("eve")]) == [200, 200]
            repair_register(cluster, org, name | {"register": org}, lines[0])
            first, second = (line | ({} if is_control else {"epoch": 1}) for line in lines)
            assert send_lines(cluster, org, [first, second]) == [200, 200]
            assert search_snippets(cluster, org, "eve") == ["ticket"]

            assert send_lines(cluster, org, [first, build_put(2, "ticket", misspelled=True), second]) == [200, 400, 424]
            assert send_lines(cluster, org, [first, build_put(2, "ticket"), second]) == [200, 200, 200]
            log_event(org, cluster.require_success("GET", f"/v1/orgs/{org}/repairs"))
            snippets[org] = search_snippets(cluster, org, "eve")
        return {org: ["ticket"] for org in snippets}, snippets


if __name__ == "__main__":
    run_case(run_scenario)

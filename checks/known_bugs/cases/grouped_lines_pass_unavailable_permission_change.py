"""If a permission change gets 503, so must the lines that must follow it.

Two of six nodes are killed, so that some partitions of a split organization lack a majority. --control sends the ACLs before the members.
"""
import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import log_event, run_case, start_cluster

ORGS = [f"org-{index}" for index in range(4)]
PAIR_COUNT = 200


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--nodes", "6", "--routers", "1", *(flag for org in ORGS for flag in ("--split-org", f"{org}=8"))) as cluster, ThreadPoolExecutor(4) as executor:
        def send_lines(org: str) -> list[tuple[str, int]]:
            acls: list[dict[str, Any]] = [{"op": "set_acl", "id": f"t-{index}", "allow": ["group:agents"]} for index in range(PAIR_COUNT)]
            additions: list[dict[str, Any]] = [{"op": "add_member", "group": "agents", "principal": f"user:u{index}"} for index in range(PAIR_COUNT)]
            lines = acls + additions if is_control else [line for pair in zip(acls, additions) for line in pair]
            status, response = cluster.send_request("POST", "/v1/bulk", "\n".join(json.dumps(line | {"org": org, "version": 1}) for line in lines).encode())
            assert status == 200, response
            return [(line["op"], item["status"]) for line, item in zip(lines, response["items"])]

        assert cluster.wait_until_healthy()
        for node in cluster.nodes[4:]:
            node.stop_process()
        passed_count = 0
        for outcomes in executor.map(send_lines, ORGS):
            log_event(outcomes[:8])
            passed_count += sum(status == 200 for _, status in outcomes[outcomes.index(("add_member", 503)):])
        return 0, passed_count


if __name__ == "__main__":
    run_case(run_scenario)

"""A membership line must not take effect before an earlier put of its bulk request, also if it repeats the stored value.

The source removes eve from the agents (version 2), adds a password to the tickets (2), redacts them (3), and adds eve again (3).
One bulk request has the last two steps. Another sender delivers the first two while that request runs.
--control puts the other lines of the request in an order without alternations.
"""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_cluster import Cluster, log_event, run_case, start_cluster

TICKET_IDS = [f"t-{index}" for index in range(8)]
# Other lines of the request. The pairs alternate over 16 times, and the puts make the request last longer than the other sender's.
PAIR_COUNT, PUT_COUNT = 20, 12_000


def build_puts(version: int, body: str, document_ids: list[str] = TICKET_IDS) -> list[dict[str, Any]]:
    acl = {"version": 1, "allow": ["group:agents"]}
    return [{"op": "put", "org": "acme", "id": document_id, "version": version, "body": body, "acl": acl} for document_id in document_ids]


def build_membership(op: str, group: str, user: str, version: int) -> dict[str, Any]:
    return {"op": op, "org": "acme", "group": group, "principal": f"user:{user}", "version": version}


def get_member_versions(cluster: Cluster) -> list[int]:
    return [int(member["version"]) for member in cluster.require_success("GET", "/v1/orgs/acme/groups/agents/members")["members"]]


def read_body(cluster: Cluster, ticket_id: str) -> str:
    status, document = cluster.send_request("GET", f"/v1/orgs/acme/documents/{ticket_id}?user=eve")
    assert status in (200, 404), document
    return document.get("body", "")


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    acls = [[{"op": "set_acl", "org": "acme", "id": f"other-{index}-{number}", "version": 1, "allow": ["group:sales"]} for number in range(4)] for index in range(PAIR_COUNT)]
    additions = [[build_membership("add_member", "sales", f"u{index}", 1)] for index in range(PAIR_COUNT)]
    lines = sum(acls + additions if is_control else [part for pair in zip(acls, additions) for part in pair], [])
    lines += build_puts(1, "filler", [f"filler-{index}" for index in range(PUT_COUNT)])
    lines += build_puts(3, "ticket redacted") + [build_membership("add_member", "agents", "eve", 3)]
    with start_cluster("--nodes", "3", "--routers", "1", "--split-org", "acme=4") as cluster, ThreadPoolExecutor(9) as executor:
        cluster.write_bulk(build_puts(1, "ticket") + [build_membership("add_member", "agents", "eve", 1)])
        request = executor.submit(cluster.send_request, "POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode(), timeout_seconds=100)
        deadline = time.monotonic() + 60
        while get_member_versions(cluster) != [3]:
            assert time.monotonic() < deadline
        cluster.write_bulk([build_membership("remove_member", "agents", "eve", 2), *build_puts(2, "ticket password")])
        bodies = dict(zip(TICKET_IDS, executor.map(lambda ticket_id: read_body(cluster, ticket_id), TICKET_IDS)))
        status, response = request.result()
        log_event(f"bulk: status={status} errors={response.get('errors')}; eve read {bodies}")
        assert status == 200 and not response["errors"]
        return [], [ticket_id for ticket_id, body in bodies.items() if "password" in body]


if __name__ == "__main__":
    run_case(run_scenario)

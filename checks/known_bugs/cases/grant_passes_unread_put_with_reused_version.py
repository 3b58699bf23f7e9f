"""A put redacts a ticket, but reuses its version and is also invalid. A grant later in that request must not expose the previous text.

A put that gets 429 takes the same path. With --control, the put has a new version.
"""
import json

from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    redaction = {"op": "put", "org": "acme", "id": "t-1", "version": 2 if is_control else 1, "body": "redacted", "unknown_field": True}
    grant = {"op": "set_acl", "org": "acme", "id": "t-1", "version": 2, "allow": ["user:eve"]}
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "secret", allow=["group:agents"])
        items = cluster.require_success("POST", "/v1/bulk", f"{json.dumps(redaction)}\n{json.dumps(grant)}".encode())["items"]
        assert [item["status"] for item in items] == [400, 200], items
        return "status=404", f"status={cluster.send_request('GET', '/v1/orgs/acme/documents/t-1?user=eve')[0]}"


if __name__ == "__main__":
    run_case(run_scenario)

"""A new member must not read a document that an earlier line of the bulk request was to take from the group.

One ACL is invalid (400), and the other reuses a version (409). With --control, both are valid.
"""
import json

from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[int], list[int]]:
    lines: list[dict[str, object]] = [
        {"op": "set_acl", "id": "invalid", "version": 2, "allow": ["group:legal" if is_control else "legal"]},
        {"op": "set_acl", "id": "conflicting", "version": 2 if is_control else 1, "allow": ["group:legal"]},
        {"op": "add_member", "group": "agents", "principal": "user:eve", "version": 1},
    ]
    document_ids = ("invalid", "conflicting")
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for document_id in document_ids:
            cluster.put_document(document_id, 1, "ticket", allow=["group:agents"])
        log_event(cluster.require_success("POST", "/v1/bulk", "\n".join(json.dumps({"org": "acme", **line}) for line in lines).encode()))
        statuses = [cluster.send_request("GET", f"/v1/orgs/acme/documents/{document_id}?user=eve")[0] for document_id in document_ids]
        assert set(statuses) <= {200, 404}, statuses
        return [404, 404], statuses


if __name__ == "__main__":
    run_case(run_scenario)

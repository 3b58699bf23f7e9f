"""A document without a value of `group_by` is a group by itself, which must not repeat on a later page when the document changes.

With --control, each document has a value of its own.
"""
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as cluster:
        def put_ticket(document_id: str, version: int, rank: int) -> None:
            attributes = {"rank": rank} | ({"ticket": document_id} if is_control else {})
            cluster.require_success("PUT", f"/v1/orgs/acme/documents/{document_id}",
                                    {"version": version, "body": "ticket", "attributes": attributes, "acl": {"version": 1, "allow": ["everyone"]}})

        for rank, document_id in enumerate("abc"):
            put_ticket(document_id, 1, rank)
        request = {"query": "ticket", "user": "ann", "group_by": "ticket", "sort": {"attribute": "rank", "order": "asc"}, "limit": 2}
        first_page = cluster.require_success("POST", "/v1/orgs/acme/search", request)
        put_ticket("a", 2, 9)
        second_page = cluster.require_success("POST", "/v1/orgs/acme/search", request | {"cursor": first_page["next_cursor"]})
        assert not first_page["stale"] and not second_page["stale"]
        hit_ids = [hit["id"] for page in (first_page, second_page) for hit in page["hits"]]
        log_event("hits of both pages:", hit_ids)
        return ["a", "b", "c"], hit_ids


if __name__ == "__main__":
    run_case(run_scenario)

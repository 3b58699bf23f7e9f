"""With typos: auto, a later page omits a new document that has the typed word itself, if no readable document had it at the first page.

With --control, one readable document has the typed word from the start.
"""
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1") as cluster:
        def put_ticket(number: int, body: str) -> None:
            cluster.require_success("PUT", f"/v1/orgs/acme/documents/t{number}", {"version": 1, "body": body, "attributes": {"number": number}, "acl": {"version": 1, "allow": ["everyone"]}})

        for number in range(1, 9):
            put_ticket(number, "upgarde" if is_control and number == 1 else "upgrade")
        query = {"query": "upgarde", "user": "ann", "typos": "auto", "total": True, "limit": 6, "sort": {"attribute": "number", "order": "asc"}}
        first_page = cluster.require_success("POST", "/v1/orgs/acme/search", query)
        put_ticket(9, "upgarde")
        put_ticket(10, "upgrade")
        page = cluster.require_success("POST", "/v1/orgs/acme/search", query | {"cursor": first_page["next_cursor"]})
        assert not page["stale"]
        log_event("total of a new search:", cluster.require_success("POST", "/v1/orgs/acme/search", query)["total"])
        return (10, ["t7", "t8", "t9", "t10"]), (page["total"], [hit["id"] for hit in page["hits"]])


if __name__ == "__main__":
    run_case(run_scenario)

"""The range of a period must list as many matches as its count, also if the period starts before the year 0000.

With --control, no document has the malformed timestamp.
"""
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        values = ["0000-01-01T00:00:00Z"] + ([] if is_control else ["0000-00-25T23:30:61.5"])
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "ticket", "attributes": {"due": value},
                             "acl": {"version": 1, "allow": ["everyone"]}} for index, value in enumerate(values)])
        request = {"query": "ticket", "user": "ann", "total": True}
        [period] = cluster.require_success("POST", "/v1/orgs/acme/search", request | {"range_facets": {"due": {"interval": "week"}}})["range_facets"]["due"]
        log_event(period)
        return period["count"], cluster.require_success("POST", "/v1/orgs/acme/search", request | {"filter": {"due": period["range"]}})["total"]


if __name__ == "__main__":
    run_case(run_scenario)

"""A document with a word as it was typed must rank above one that has only a correction of it.

--control omits the second word of the query.
"""
from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("exact", 1, "form " + "filler " * 500)
        cluster.put_document("corrected", 1, "from from from")
        request = {"query": "form" if is_control else "form zzz", "operator": "or", "user": "ann", "typos": "auto"}
        return ["exact", "corrected"], [hit["id"] for hit in cluster.require_success("POST", "/v1/orgs/acme/search", request)["hits"]]


if __name__ == "__main__":
    run_case(run_scenario)

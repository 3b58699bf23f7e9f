"""A misspelled query must find what its corrected_query finds, synonyms included.

--control spells the query correctly.
"""
from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.require_success("PUT", "/v1/orgs/acme/synonyms", {"version": 1, "sets": [["laptop", "notebook"]]})
        for word in ("laptop", "notebook"):
            cluster.put_document(word, 1, word)
        request = {"query": "laptop" if is_control else "laptpo", "user": "ann", "typos": "auto"}
        return ["laptop", "notebook"], sorted(hit["id"] for hit in cluster.require_success("POST", "/v1/orgs/acme/search", request)["hits"])


if __name__ == "__main__":
    run_case(run_scenario)

"""Overrides that are added and removed one after another must not force a build of all organizations.

--control makes half as many generations.
"""
from local_cluster import run_case, start_cluster

SCHEME = {"analyzer": {"tokenizer": "simple", "filters": ["lowercase"]}, "chunker": {"type": "document"}, "scorer": {"type": "tfidf"}}


def run_scenario(is_control: bool) -> tuple[object, object]:
    orgs = [f"org{number}" for number in range(33 if is_control else 66)]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for org in [*orgs, "unlisted"]:
            cluster.put_document("t", 1, "ticket", org=org)
        previous = "g1"
        for org in orgs:
            scheme = SCHEME | {"overrides": [{"orgs": [org], "chunker": {"type": "paragraph"}}]}
            status, response = cluster.send_request("POST", "/v1/generations", {"name": org, "scheme": scheme})
            if status != 201:
                return 201, (status, response["detail"])
            cluster.build_generation(org, scheme)
            cluster.require_success("POST", f"/v1/generations/{org}/cutover", {})
            cluster.require_success("DELETE", f"/v1/generations/{previous}?force=true")
            previous = org
        return [(200, previous, "stale=False", [("t", 1)])] * (len(orgs) + 1), [cluster.summarize_search(org=org) for org in [*orgs, "unlisted"]]


if __name__ == "__main__":
    run_case(run_scenario)

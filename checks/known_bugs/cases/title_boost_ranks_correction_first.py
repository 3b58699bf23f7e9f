"""A document with a word as it was typed must rank above one with only a correction, whichever fields have them.

--control keeps the title_boost of 1.
"""
from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[list[str]], list[list[str]]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        rankings = []
        for org, title_boost, exact_field, corrected_field in (("high", 1000, "body", "title"), ("low", 0.001, "title", "body")):
            documents = [{"id": "exact", exact_field: "form and more words"}, {"id": "corrected", corrected_field: "from"}]
            cluster.write_bulk([{"op": "put", "org": org, "version": 1, "acl": {"version": 1, "allow": ["everyone"]}} | document for document in documents])
            cluster.build_generation(org, {"analyzer": {"tokenizer": "simple"}, "scorer": {"type": "tfidf", "title_boost": 1 if is_control else title_boost}})
            request = {"query": "form", "user": "ann", "typos": "auto", "generation": org}
            rankings.append([hit["id"] for hit in cluster.require_success("POST", f"/v1/orgs/{org}/search", request)["hits"]])
        return [["exact", "corrected"]] * 2, rankings


if __name__ == "__main__":
    run_case(run_scenario)

"""An import from OpenSearch must not show a document to a user whom a target of copy_to denies.

The import may refuse the hit. With --control, each document has a value at the target and at every origin.
"""
from typing import Any

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch

ORIGIN = {"type": "keyword", "copy_to": "denied"}
MAPPINGS = {"properties": {"denied": {"type": "keyword"}, "blocked_agents": ORIGIN, "conflicted_agents": ORIGIN}}
SOURCE_BY_ID: dict[str, dict[str, Any]] = {
    "absent-origin": {"denied": ["bob"], "blocked_agents": ["ann"]},
    "null-origin": {"denied": ["bob"], "blocked_agents": ["ann"], "conflicted_agents": None},
    "null-target": {"denied": None, "blocked_agents": ["ann"], "conflicted_agents": ["dave"]},
}


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    overrides = {"denied": ["bob"], "conflicted_agents": ["dave"]} if is_control else {}
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        opensearch.require_success("PUT", "/tickets", {"mappings": MAPPINGS})
        opensearch.index_documents("tickets", {name: {"body": "A confidential ticket"} | source | overrides for name, source in SOURCE_BY_ID.items()})
        denied_hits = opensearch.require_success("POST", "/tickets/_search", {"query": {"term": {"denied": "ann"}}})["hits"]["hits"]
        assert len(denied_hits) == len(SOURCE_BY_ID), "OpenSearch must deny ann every document"
        exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", "tickets", "--org", "acme",
                                                "--allow", "everyone", "--field", "denied=deny:user")
        print("exit code:", exit_code, output)
        assert not is_control or len(cluster.summarize_search(user="carol")[3]) == len(SOURCE_BY_ID), output
        return [], [document_id for document_id, _ in cluster.summarize_search(user="ann")[3]]


if __name__ == "__main__":
    run_case(run_scenario)

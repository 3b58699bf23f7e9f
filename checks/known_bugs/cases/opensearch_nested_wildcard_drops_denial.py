"""An import from OpenSearch must keep the denials that a nested wildcard field derives through its normalizer or null_value.

The import may refuse the hit. With --control, the field has the type keyword.
"""
from typing import Any

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch

SOURCE_BY_ID: dict[str, dict[str, Any]] = {
    "capitalized": {"body": "A confidential ticket", "denied": [{"user": "Ann"}]},
    "null": {"body": "A confidential ticket", "denied": [{"user": None}]},
}


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    field = {"type": "keyword" if is_control else "wildcard", "normalizer": "lowercase", "null_value": "ann"}
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        opensearch.require_success("PUT", "/tickets", {"mappings": {"properties": {"denied": {"type": "nested", "properties": {"user": field}}}}})
        opensearch.index_documents("tickets", SOURCE_BY_ID)
        query = {"nested": {"path": "denied", "query": {"term": {"denied.user": "ann"}}}}
        assert opensearch.require_success("POST", "/tickets/_count", {"query": query})["count"] == len(SOURCE_BY_ID), "OpenSearch must deny ann every document"
        exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", "tickets", "--org", "acme",
                                                "--allow", "everyone", "--field", "denied.user=deny:user")
        print("exit code:", exit_code, output)
        assert not is_control or cluster.summarize_search(user="carol")[3], output
        return [], [document_id for document_id, _ in cluster.summarize_search(user="ann")[3]]


if __name__ == "__main__":
    run_case(run_scenario)

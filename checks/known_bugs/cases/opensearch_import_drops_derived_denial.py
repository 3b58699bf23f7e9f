"""An import must keep, or refuse, a denial that OpenSearch has in a derived field.

The field denied is derived from blocked_user, and OpenSearch's filter on it hides the ticket from bob. --control maps blocked_user itself.
--constant uses a constant_keyword field instead, which fills no value of _source.
"""
import sys
from typing import Any

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    mappings: dict[str, Any] = {"properties": {"blocked_user": {"type": "keyword"}}}
    if "--constant" in sys.argv:
        mappings["properties"]["denied"] = {"type": "constant_keyword", "value": "bob"}
    else:
        mappings["derived"] = {"denied": {"type": "keyword", "script": {"source": "emit(doc['blocked_user'].value)"}}}
    with start_opensearch() as source, start_cluster("--nodes", "1", "--routers", "1") as cluster:
        source.require_success("PUT", "/tickets", {"mappings": mappings})
        source.index_documents("tickets", {"t-17": {"body": "A ticket about bob", "blocked_user": "bob"}})
        assert not source.require_success("POST", "/tickets/_search", {"query": {"bool": {"must_not": {"term": {"denied": "bob"}}}}})["hits"]["hits"]
        exit_code, output = cluster.run_command("import", "--from-opensearch", source.url, "--index", "tickets", "--org", "acme", "--allow", "everyone",
                                                "--field", ("blocked_user" if is_control else "denied") + "=deny:user", timeout=90)
        print(f"exit_code={exit_code}\n{output}")
        assert exit_code != 0 or cluster.summarize_search("ticket", "ann")[3]
        return [], [document_id for document_id, _ in cluster.summarize_search("ticket", "bob")[3]]


if __name__ == "__main__":
    run_case(run_scenario)

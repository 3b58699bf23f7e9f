"""An import must keep, or refuse, the denials of a text field whose index defines its own analyzer named standard or keyword.

That analyzer folds "José" to jose, so OpenSearch's filter hides the ticket from jose. --control names the same analyzer folding.
--keyword redefines keyword as a lowercasing analyzer instead.
"""
import sys

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    tokenizer, blocked_user = ("keyword", "Jose") if "--keyword" in sys.argv else ("standard", "José")
    analyzer_name = "folding" if is_control else tokenizer
    with start_opensearch() as source, start_cluster("--nodes", "1", "--routers", "1") as cluster:
        source.require_success("PUT", "/tickets", {
            "settings": {"analysis": {"analyzer": {analyzer_name: {"tokenizer": tokenizer, "filter": ["lowercase", "asciifolding"]}}}},
            "mappings": {"properties": {"blocked_users": {"type": "text", "analyzer": analyzer_name}}}})
        source.index_documents("tickets", {"t-17": {"body": "A ticket", "blocked_users": blocked_user}})
        assert not source.require_success("POST", "/tickets/_search", {"query": {"bool": {"must_not": {"term": {"blocked_users": "jose"}}}}})["hits"]["hits"]
        exit_code, output = cluster.run_command("import", "--from-opensearch", source.url, "--index", "tickets", "--org", "acme", "--allow", "everyone",
                                                "--field", "blocked_users=deny:user", timeout=90)
        print(f"exit_code={exit_code}\n{output}\n{cluster.send_request('GET', '/v1/orgs/acme/documents/t-17/acl')}")
        assert exit_code != 0 or cluster.summarize_search("ticket", "ann")[3]
        return [], [document_id for document_id, _ in cluster.summarize_search("ticket", "jose")[3]]


if __name__ == "__main__":
    run_case(run_scenario)

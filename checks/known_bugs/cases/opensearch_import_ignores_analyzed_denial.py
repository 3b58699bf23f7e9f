"""An import must keep, or refuse, the denials that OpenSearch's analyzer derives from a text field.

Under the default mapping, "bob, eve" in blocked_users has the terms bob and eve, so OpenSearch's filter hides the ticket from bob.
--control stores an array instead. --case stores "Bob", which the analyzer lowercases as a normalizer would.
"""
import sys

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    blocked_users = ["bob", "eve"] if is_control else "Bob" if "--case" in sys.argv else "bob, eve"
    with start_opensearch() as source, start_cluster("--nodes", "1", "--routers", "1") as cluster:
        source.index_documents("tickets", {"t-17": {"body": "A ticket about bob", "blocked_users": blocked_users}})
        assert not source.require_success("POST", "/tickets/_search", {"query": {"bool": {"must_not": {"term": {"blocked_users": "bob"}}}}})["hits"]["hits"]
        exit_code, output = cluster.run_command("import", "--from-opensearch", source.url, "--index", "tickets", "--org", "acme", "--allow", "everyone",
                                                "--field", "blocked_users=deny:user", timeout=90)
        print(f"exit_code={exit_code}\n{output}\n{cluster.send_request('GET', '/v1/orgs/acme/documents/t-17/acl')}")
        assert exit_code != 0 or cluster.summarize_search("ticket", "ann")[3]
        return [], [document_id for document_id, _ in cluster.summarize_search("ticket", "bob")[3]]


if __name__ == "__main__":
    run_case(run_scenario)

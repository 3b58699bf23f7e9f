"""An import must keep, or refuse, the denials of the parts into which OpenSearch's analyzer divides a value of a text field.

Under the default mapping, "mary-ann" in blocked_users has the terms mary and ann, so OpenSearch's filter hides the ticket from ann.
--control stores an array of both names instead.
"""
from local_cluster import log_event, run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_opensearch() as source, start_cluster("--nodes", "1", "--routers", "1") as cluster:
        source.index_documents("tickets", {"t-17": {"body": "A ticket", "blocked_users": ["mary", "ann"] if is_control else "mary-ann"}})
        assert not source.require_success("POST", "/tickets/_search", {"query": {"bool": {"must_not": {"term": {"blocked_users": "ann"}}}}})["hits"]["hits"]
        exit_code, output = cluster.run_command("import", "--from-opensearch", source.url, "--index", "tickets", "--org", "acme", "--allow", "everyone",
                                                "--field", "blocked_users=deny:user", timeout=90)
        log_event(f"{exit_code=}", output)
        assert "blocked_users.keyword" in output if exit_code else cluster.summarize_search("ticket", "bob")[3]
        return [], [document_id for document_id, _ in cluster.summarize_search("ticket", "ann")[3]]


if __name__ == "__main__":
    run_case(run_scenario)

"""An import must keep, or refuse, the denials of the terms into which OpenSearch divides a text value with a letter that its tokenizer does not know.

These Latin, Cyrillic and Arabic characters are from Unicode 13 and later. With --control, the field lists the term ann itself.
"""
from local_cluster import log_event, run_case, start_cluster
from opensearch_support import start_opensearch

VALUE_BY_ID = {"latin": "ann\ua7c8bob", "arabic": "ann\u08be", "cyrillic": "ann\U0001e030", "mark": "ann\u1ac1"}


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_opensearch() as source, start_cluster("--nodes", "1", "--routers", "1") as cluster:
        source.index_documents("tickets", {key: {"body": "A ticket", "blocked_users": ["ann"] if is_control else value} for key, value in VALUE_BY_ID.items()})
        assert not source.require_success("POST", "/tickets/_search", {"query": {"bool": {"must_not": {"term": {"blocked_users": "ann"}}}}})["hits"]["hits"]
        exit_code, output = cluster.run_command("import", "--from-opensearch", source.url, "--index", "tickets", "--org", "acme", "--allow", "everyone",
                                                "--field", "blocked_users=deny:user", timeout=90)
        log_event(f"{exit_code=}", output)
        assert "blocked_users.keyword" in output if exit_code else cluster.summarize_search("ticket", "carol")[3]
        return [], [document_id for document_id, _ in cluster.summarize_search("ticket", "ann")[3]]


if __name__ == "__main__":
    run_case(run_scenario)

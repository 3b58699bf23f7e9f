"""An import from OpenSearch that succeeds must have every document, each with its own deny list.

The first document ends with a line comment, and the second with a line feed. --control omits the comment.
"""
from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[object, object]:
    text_by_id = {
        "t1": '{"body": "A confidential ticket", "denied": ["ann"]}' + ("" if is_control else " // migrated"),
        "t2": '{"body": "A second ticket", "denied": ["bob"]}\n',
        "t3": '{"body": "A third ticket"}',
    }
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for document_id, text in text_by_id.items():
            opensearch.require_success("PUT", f"/tickets/_doc/{document_id}?refresh=true", text)
        exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", "tickets", "--org", "acme",
                                                "--allow", "everyone", "--field", "denied.keyword=deny:user")
        print("exit code:", exit_code, output)
        ids_by_user = {user: [document_id for document_id, _ in cluster.summarize_search(user=user)[3]] for user in ("ann", "carol")}
        return (0, {"ann": ["t2", "t3"], "carol": ["t1", "t2", "t3"]}), (exit_code, ids_by_user)


if __name__ == "__main__":
    run_case(run_scenario)

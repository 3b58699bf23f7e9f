"""docs/import.md: a deny list gets the values that OpenSearch derives for its path through copy_to.

As usual for copy_to, _source has only the origin. --control also gives it an empty list at the target.
"""
from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch

MAPPINGS = {"properties": {"denied": {"type": "keyword"}, "blocked_agents": {"type": "keyword", "copy_to": "denied"}}}


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        opensearch.require_success("PUT", "/tickets", {"mappings": MAPPINGS})
        opensearch.index_documents("tickets", {"t1": {"body": "A ticket", "blocked_agents": ["ann"]} | ({"denied": []} if is_control else {})})
        exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", "tickets", "--org", "acme",
                                                "--allow", "everyone", "--field", "denied=deny:user")
        print(output.splitlines()[-1])
        return (0, ["user:ann"]), (exit_code, cluster.send_request("GET", "/v1/orgs/acme/documents/t1/acl")[1].get("deny"))


if __name__ == "__main__":
    run_case(run_scenario)

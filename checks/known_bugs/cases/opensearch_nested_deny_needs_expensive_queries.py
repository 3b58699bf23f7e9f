"""An index with a nested deny path must be importable from a cluster that has search.allow_expensive_queries set to false.

--control leaves that setting at its default.
"""
from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        opensearch.require_success("PUT", "/_cluster/settings", {"persistent": {"search.allow_expensive_queries": is_control}})
        opensearch.require_success("PUT", "/tickets", {"mappings": {"properties": {"acl": {"type": "nested", "properties": {"denied": {"type": "keyword"}}}}}})
        opensearch.index_documents("tickets", {"t1": {"body": "A ticket", "acl": [{"denied": "ann"}]}})
        exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", "tickets", "--org", "acme",
                                                "--allow", "everyone", "--field", "acl.denied=deny:user")
        print(output.splitlines()[-1])
        return (0, ["user:ann"]), (exit_code, cluster.send_request("GET", "/v1/orgs/acme/documents/t1/acl")[1].get("deny"))


if __name__ == "__main__":
    run_case(run_scenario)

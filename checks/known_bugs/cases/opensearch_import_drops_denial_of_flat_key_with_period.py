"""An import must keep, or refuse, a denial under a key of a flat object that ends with a period, which OpenSearch does not remove there.

With --control, the key has no period.
"""
from local_cluster import log_event, run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[int, int]:
    key = "excl" if is_control else "excl."
    with start_opensearch() as source, start_cluster("--nodes", "1", "--routers", "1") as cluster:
        source.require_success("PUT", "/tickets", {"mappings": {"properties": {"acl": {"type": "flat_object"}}}})
        source.index_documents("tickets", {"t-17": {"body": "A ticket", "acl": {key: ["ann"]}}})
        assert not source.require_success("POST", "/tickets/_search", {"query": {"bool": {"must_not": {"term": {f"acl.{key}": "ann"}}}}})["hits"]["hits"]
        exit_code, output = cluster.run_command("import", "--from-opensearch", source.url, "--index", "tickets", "--org", "acme", "--allow", "everyone",
                                                "--field", f"acl.{key}=deny:user", timeout=90)
        log_event(f"{exit_code=}", output)
        assert "excl" in output if exit_code else cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=carol")[0] == 200
        return 404, cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=ann")[0]


if __name__ == "__main__":
    run_case(run_scenario)

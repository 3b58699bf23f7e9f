"""An import from OpenSearch must not show a document to a user whom the index denies at the mapped path.

The import may refuse the hit. --control uses the nearest document or mapping whose `fields` the import reads completely.
"""
from typing import Any

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch


def build_variants(is_control: bool) -> dict[str, tuple[dict[str, Any], dict[str, Any], str, str]]:
    """Return (mappings, source, deny path, denied user) by index name."""
    number_type = "long" if is_control else "double"
    return {
        "alias-of-double": ({"properties": {"ids": {"type": number_type}, "denied": {"type": "alias", "path": "ids"}}}, {"ids": [17, 12345678]}, "denied", "12345678"),
        "dotted-key": ({}, {"acl": {"denied": ["ann", "bob"]}} if is_control else {"acl.denied": ["ann"], "acl": {"denied": ["bob"]}}, "acl.denied.keyword", "ann"),
    }


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    leaking_variants = []
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for name, (mappings, source, deny_path, user) in build_variants(is_control).items():
            opensearch.require_success("PUT", f"/{name}", {"mappings": mappings})
            opensearch.index_documents(name, {"t1": {"body": "A confidential ticket"} | source})
            assert opensearch.require_success("POST", f"/{name}/_search", {"query": {"term": {deny_path: user}}})["hits"]["hits"], name
            exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", name, "--org", name,
                                                    "--allow", "everyone", f"--field={deny_path}=deny:user")
            print(name, "exit code:", exit_code, "fields:", opensearch.require_success("POST", f"/{name}/_search", {"fields": [deny_path]})["hits"]["hits"][0].get("fields"))
            assert not is_control or cluster.summarize_search(user="carol", org=name)[3], output
            if cluster.summarize_search(user=user, org=name)[3]:
                leaking_variants.append(name)
    return [], leaking_variants


if __name__ == "__main__":
    run_case(run_scenario)

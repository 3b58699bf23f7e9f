"""An import from OpenSearch must read every stored document and its denials, whatever index.search.default_pipeline does to responses.

The import may fail instead. With --control, the indexes have no default pipeline.
"""
from typing import Any

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch

MAPPINGS = {"properties": {"thread": {"type": "keyword"}, "denied": {"type": "keyword"}}}
PROCESSOR_BY_INDEX: dict[str, dict[str, Any]] = {
    "collapsed": {"collapse": {"field": "thread"}},
    "renamed": {"rename_field": {"field": "denied", "target_field": "blocked_users", "ignore_missing": True}},
}
SOURCE_BY_ID: dict[str, dict[str, Any]] = {f"t-{index}": {"body": "A confidential ticket", "thread": str(index // 5), "denied": ["ann"]} for index in range(20)}


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    failures = []
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for name, processor in PROCESSOR_BY_INDEX.items():
            opensearch.require_success("PUT", f"/_search/pipeline/{name}", {"response_processors": [processor]})
            settings = {} if is_control else {"index.search.default_pipeline": name}
            opensearch.require_success("PUT", f"/{name}", {"mappings": MAPPINGS, "settings": settings})
            opensearch.index_documents(name, SOURCE_BY_ID)
            assert opensearch.require_success("POST", f"/{name}/_count", {"query": {"term": {"denied": "ann"}}})["count"] == len(SOURCE_BY_ID)
            exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", name, "--org", name,
                                                    "--allow", "everyone", "--field", "denied=deny:user", "--field", "thread=attributes.thread")
            print(f"index={name} exit_code={exit_code}\n{output}")
            assert exit_code == 0 or not is_control
            imported_count, leaked_count = (
                cluster.require_success("POST", f"/v1/orgs/{name}/search", {"query": "ticket", "user": user, "total": True})["total"] for user in ("carol", "ann"))
            if exit_code == 0 and imported_count != len(SOURCE_BY_ID):
                failures.append(f"{name}: {imported_count} of {len(SOURCE_BY_ID)} documents were imported")
            if leaked_count > 0:
                failures.append(f"{name}: the denied user finds {leaked_count} documents")
    return [], failures


if __name__ == "__main__":
    run_case(run_scenario)

"""An import must send a revocation in its second batch while its first is refused, although both edit another document.

A proxy answers 429 to the first batch REFUSAL_COUNT times. With --control, the batches edit different documents.
"""
from local_cluster import run_case, start_cluster
from refusing_proxy import FILLER_COUNT, read_during_refused_import


def run_scenario(is_control: bool) -> tuple[str, str]:
    lines = [{"op": "put", "id": "t-2", "version": 1, "body": "printer"},
             *({"op": "remove_member", "group": "sales", "principal": f"user:u{index}", "version": 1} for index in range(FILLER_COUNT)),
             {"op": "set_attributes", "id": "t-3" if is_control else "t-2", "version": 2, "attributes": {"status": "closed"}},
             {"op": "set_acl", "id": "t-1", "version": 2, "allow": []}]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket", allow=["user:eve"])
        return "status=404", f"status={read_during_refused_import(cluster, lines, '/v1/orgs/acme/documents/t-1?user=eve')}"


if __name__ == "__main__":
    run_case(run_scenario)

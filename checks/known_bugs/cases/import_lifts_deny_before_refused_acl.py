"""A removal from a denied group in an import's second batch must not pass the refused ACL of its first, which no longer allows that user.

With --control, the removal is from another group.
"""
from local_cluster import run_case, start_cluster
from refusing_proxy import FILLER_COUNT, read_during_refused_import


def run_scenario(is_control: bool) -> tuple[str, str]:
    lines = [{"op": "put", "id": "t-1", "version": 2, "body": "printer"}, {"op": "set_acl", "id": "t-1", "version": 2, "allow": ["group:legal"]},
             *({"op": "delete", "id": f"filler-{index}", "version": 1} for index in range(FILLER_COUNT)),
             {"op": "remove_member", "group": "sales" if is_control else "contractors", "principal": "user:eve", "version": 2}]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.write_bulk([
            {"op": "add_member", "org": "acme", "group": "contractors", "principal": "user:eve", "version": 1},
            {"op": "put", "org": "acme", "id": "t-1", "version": 1, "body": "ticket", "acl": {"version": 1, "allow": ["everyone"], "deny": ["group:contractors"]}},
        ])
        return "status=404", f"status={read_during_refused_import(cluster, lines, '/v1/orgs/acme/documents/t-1?user=eve')}"


if __name__ == "__main__":
    run_case(run_scenario)

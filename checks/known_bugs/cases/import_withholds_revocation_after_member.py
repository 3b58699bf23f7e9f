"""An import must send a removal in its second batch while its first, with an edit, its ACL and a new member, is refused.

With --control, the first batch has no member.
"""
from local_cluster import run_case, start_cluster
from refusing_proxy import read_during_refused_import


def run_scenario(is_control: bool) -> tuple[str, str]:
    removal = {"op": "remove_member", "group": "sales", "principal": "user:eve", "version": 2}
    lines = [{"op": "put", "id": "t-2", "version": 1, "body": "printer"}, {"op": "set_acl", "id": "t-2", "version": 1, "allow": ["group:legal"]}]
    if not is_control:
        lines.append({"op": "add_member", "group": "legal", "principal": "user:ann", "version": 1})
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket", allow=["group:sales"])
        cluster.write_bulk([removal | {"op": "add_member", "org": "acme", "version": 1}])
        return "status=404", f"status={read_during_refused_import(cluster, lines, removal, '/v1/orgs/acme/documents/t-1?user=eve')}"


if __name__ == "__main__":
    run_case(run_scenario)

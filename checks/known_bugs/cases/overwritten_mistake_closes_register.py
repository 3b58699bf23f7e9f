"""A source adds and removes a member at one mistaken version. After the repair, a repetition of the addition must not close the membership.

With --control, the removal is repeated instead.
"""
from local_cluster import run_case, start_cluster

MEMBER_PATH = "/v1/orgs/acme/groups/agents/members/user:ann?version=1767225600000"


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    name = {"group": "agents", "principal": "user:ann"}
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.require_success("PUT", MEMBER_PATH)
        cluster.require_success("DELETE", MEMBER_PATH)
        begin = name | {"register": "membership", "stuck_version": 1767225600000, "if_epoch": 0}
        token = cluster.require_success("POST", "/v1/orgs/acme/repairs", begin)["repair_token"]
        cluster.require_success("POST", "/v1/orgs/acme/repairs/complete", {"repair_token": token, "write": name | {"op": "add_member", "version": 8}})
        assert cluster.send_request("DELETE" if is_control else "PUT", MEMBER_PATH)[0] == 409
        return ["agents"], cluster.require_success("GET", "/v1/orgs/acme/users/ann/groups")["groups"]


if __name__ == "__main__":
    run_case(run_scenario)

"""The backup of a former primary must not repeat a member's removal that a repair has named as a mistake.

The removal has a plausible version, and the repair's interval starts at its own version. With --control, it starts at the removal.
"""
from local_cluster import run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")
ADDITION = {"op": "add_member", "org": "acme", "group": "contractors", "principal": "user:ann", "version": 7}


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as former, start_cluster(*FLAGS) as primary:
        acl = {"version": 1, "allow": ["everyone"], "deny": ["group:contractors"]}
        former.require_success("PUT", "/v1/orgs/acme/documents/t-1", {"version": 1, "body": "ticket", "acl": acl})
        former.write_bulk([ADDITION, ADDITION | {"op": "remove_member", "version": 1000}])
        assert primary.import_backup(former) == 0
        primary.write_bulk([ADDITION | {"op": "remove_member", "version": 2000}])
        primary.require_success("POST", "/v1/orgs/acme/repair", {"stuck_version": 2000, "min_stuck_version": 1000 if is_control else 7, "write": ADDITION})
        assert former.import_backup(primary) in (0, 5) and primary.import_backup(former) in (0, 5)
        return "status=404", f"status={primary.send_request('GET', '/v1/orgs/acme/documents/t-1?user=ann')[0]}"


if __name__ == "__main__":
    run_case(run_scenario)

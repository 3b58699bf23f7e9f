"""A copy that imports the backups of two clusters, whose repairs both kept a member of a denied group, must keep that member.

Each interval starts at the repair's own version. One cluster has the higher stuck version, and the other has repaired twice.
With --control, the repairs have no min_stuck_version.
"""
from local_cluster import run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")
ADDITION = {"op": "add_member", "org": "acme", "group": "contractors", "principal": "user:ann", "version": 7}


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as former, start_cluster(*FLAGS) as primary, start_cluster(*FLAGS) as copy:
        acl = {"version": 1, "allow": ["everyone"], "deny": ["group:contractors"]}
        primary.require_success("PUT", "/v1/orgs/acme/documents/t-1", {"version": 1, "body": "ticket", "acl": acl})
        for source, stuck_versions in ((former, [3000]), (primary, [1000, 2000])):
            for stuck_version in stuck_versions:
                source.write_bulk([ADDITION, ADDITION | {"version": stuck_version}])
                repair = {"stuck_version": stuck_version, "write": ADDITION}
                source.require_success("POST", "/v1/orgs/acme/repair", repair if is_control else repair | {"min_stuck_version": 7})
            assert copy.import_backup(source) in (0, 5)
        return "status=404", f"status={copy.send_request('GET', '/v1/orgs/acme/documents/t-1?user=ann')[0]}"


if __name__ == "__main__":
    run_case(run_scenario)

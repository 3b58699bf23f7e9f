"""A standby must show the document that its primary has repaired, although only the standby knows of a second mistake.

--control omits that mistake.
"""
from local_cluster import run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")
PUT = {"op": "put", "org": "acme", "id": "t-1", "body": "ticket"}
STUCK_VERSION = 1767225600000


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as former, start_cluster(*FLAGS) as primary, start_cluster(*FLAGS) as standby:
        former.write_bulk([PUT | {"version": 7}, PUT | {"version": STUCK_VERSION}])
        assert primary.import_backup(former) == 0
        if not is_control:
            former.write_bulk([PUT | {"version": 1000}])
        assert standby.import_backup(former) == 0
        primary.require_success("POST", "/v1/orgs/acme/repair", {"stuck_version": STUCK_VERSION, "min_stuck_version": STUCK_VERSION, "write": PUT | {"version": 8}})
        assert standby.import_backup(primary) in (0, 5)
        return "status=200", f"status={standby.send_request('GET', '/v1/orgs/acme/documents/t-1')[0]}"


if __name__ == "__main__":
    run_case(run_scenario)

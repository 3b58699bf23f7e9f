"""A source sends two mistaken versions. After the repair and a delete, a repetition of the lower one must not revive the document.

With --control, the higher one is repeated, which the repair has fenced.
"""
from local_cluster import run_case, start_cluster

LOWER_VERSION, STUCK_VERSION = 1010, 4000
DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"


def run_scenario(is_control: bool) -> tuple[str, str]:
    put = {"op": "put", "org": "acme", "id": "t-1", "body": "ticket"}
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.write_bulk([put | {"version": version} for version in (LOWER_VERSION, STUCK_VERSION)])
        begun = cluster.require_success("POST", "/v1/orgs/acme/repairs", {"register": "content", "id": "t-1", "stuck_version": STUCK_VERSION, "if_epoch": 0})
        cluster.require_success("POST", "/v1/orgs/acme/repairs/complete", {"repair_token": begun["repair_token"], "write": put | {"version": 8}})
        cluster.require_success("DELETE", f"{DOCUMENT_PATH}?version=9")
        status, response = cluster.send_request("PUT", DOCUMENT_PATH, {"version": STUCK_VERSION if is_control else LOWER_VERSION, "body": "ticket"})
        assert status in (200, 409), (status, response)
        return "status=404", f"status={cluster.send_request('GET', DOCUMENT_PATH)[0]}"


if __name__ == "__main__":
    run_case(run_scenario)

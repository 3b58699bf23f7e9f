"""A repaired mistake with a plausible version must not revive a deleted document when a relay repeats its line without `position`.

The target has imported the repair, but never the mistake, which its source has merged into a range. --control keeps `position`.
"""
import json

from local_cluster import run_case, start_cluster

MIN_STUCK_VERSION, STUCK_VERSION = 1000, 4000
DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as source, start_cluster(*FLAGS) as target:
        put = {"op": "put", "org": "acme", "id": "t-1", "body": "ticket"}
        source.write_bulk([put | {"version": 1010}])
        [stuck_change] = source.require_success("GET", "/v1/changes")["changes"]
        source.write_bulk([put | {"version": version} for version in (MIN_STUCK_VERSION, 1020, 2000, 3000, STUCK_VERSION)])
        source.require_success("POST", "/v1/orgs/acme/repair", {
            "stuck_version": STUCK_VERSION, "min_stuck_version": MIN_STUCK_VERSION, "write": put | {"version": 8}})
        source.require_success("DELETE", f"{DOCUMENT_PATH}?version=9")
        target.write_bulk(source.require_success("GET", "/v1/changes")["changes"])
        assert target.send_request("GET", DOCUMENT_PATH)[0] == 404
        line = {name: value for name, value in stuck_change.items() if is_control or name != "position"}
        [item] = target.require_success("POST", "/v1/bulk", json.dumps(line).encode())["items"]
        assert item["status"] in (200, 409), item
        status = target.send_request("GET", DOCUMENT_PATH)[0]
        assert status in (200, 404), status
        return "status=404", f"status={status}"


if __name__ == "__main__":
    run_case(run_scenario)

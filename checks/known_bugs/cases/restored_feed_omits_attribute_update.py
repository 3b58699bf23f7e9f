"""A put arrives after an attribute update with a higher version. The feed of a restored cluster must have that update.

With --control, the put arrives first.
"""
from local_cluster import run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[list[int], list[int]]:
    put = {"op": "put", "org": "acme", "id": "t-1", "version": 1, "body": "ticket", "attributes": {"status": "open"}}
    update = {"op": "set_attributes", "org": "acme", "id": "t-1", "version": 2, "attributes": {"status": "closed"}}
    with start_cluster(*FLAGS) as source, start_cluster(*FLAGS) as target:
        source.write_bulk([put, update] if is_control else [update, put])
        path = f"{source.directory}/full.ndjson"
        assert source.run_command("export", path)[0] == 0
        assert target.run_command("restore", path, "--activate")[0] == 0
        assert target.require_success("GET", "/v1/orgs/acme/documents/t-1")["version"] == 2
        return [1, 2], sorted(change["version"] for change in target.require_success("GET", "/v1/changes?after=")["changes"])


if __name__ == "__main__":
    run_case(run_scenario)

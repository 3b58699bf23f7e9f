"""The client-chosen ID `recovered-acme` of an ordinary restore must not fail the backups of the other organizations. No `recover` runs.

A refusal of that ID passes too. With --control, the ID is `restored-acme`.
"""
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket", org="shop")
        status, response = cluster.send_request("PUT", f"/v1/restores/{'restored' if is_control else 'recovered'}-acme", {"org": "acme"})
        assert status in (200, 201, 202, 400), response
        exit_code, output = cluster.run_command("backup", "create", f"file://{cluster.directory}/repository")
        log_event(status, output)
        return {"exit_code": 0}, {"exit_code": exit_code}


if __name__ == "__main__":
    run_case(run_scenario)

"""Once a repository has recorded an erasure, no restore from it may bring the organization back.

The target has loaded backup 1 without activation before the erasure. With --control, it loads that backup after the erasure.
"""
import tempfile

from local_cluster import log_event, poll_until, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as source, start_cluster(*CLUSTER_FLAGS) as target:
        url = f"file://{directory}"
        source.put_document("t-1", 1, "ticket", org="shop")
        source.put_document("t-1", 1, "ticket")
        assert source.run_command("backup", "create", url)[0] == 0
        if not is_control:
            assert target.run_command("restore", url, "--backup", "1")[0] == 0
        source.require_success("DELETE", "/v1/orgs/shop")
        assert source.run_command("backup", "create", url)[0] == 0
        assert source.require_success("GET", f"/v1/backups?url={url}")["pending_erasure_count"] == 0
        exit_code, output = target.run_command("restore", url, "--backup", "1", "--activate")
        log_event("restore --backup 1 --activate:", exit_code, output)
        assert exit_code == 0 and poll_until(lambda: target.summarize_search()[3:] == ([("t-1", 1)],), 10)
        log_event("search of shop:", target.summarize_search(org="shop"))
        return 404, target.send_request("GET", "/v1/orgs/shop/documents/t-1")[0]


if __name__ == "__main__":
    run_case(run_scenario)

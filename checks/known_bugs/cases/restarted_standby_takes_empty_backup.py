"""A standby's backup schedule must start with its promotion, also after the documented restart with `restore cancel` and `--follow`.

With --control, the standby is not restarted.
"""
import tempfile
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as primary, start_cluster(*CLUSTER_FLAGS) as standby, \
            start_cluster(*CLUSTER_FLAGS) as target:
        url, new_url = f"file://{directory}/search", f"file://{directory}/search-us"
        primary.put_document("t-1", 1, "ticket")
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        assert standby.run_command("backup", "schedule", new_url, "--every", "1h")[0] == 0
        if not is_control:
            assert standby.run_command("restore", "cancel")[0] == 0
            time.sleep(2)
            assert standby.run_command("restore", url, "--follow")[0] == 0
        log_event("before the promotion:", standby.run_command("backup", "list", new_url)[1])
        assert standby.run_command("restore", "activate")[0] == 0
        assert standby.send_request("GET", "/v1/orgs/acme/documents/t-1")[0] == 200
        poll_until(lambda: any(backup.get("line_count") for backup in standby.require_success("GET", f"/v1/backups?url={new_url}")["backups"]), 15)
        log_event("after the promotion:", standby.run_command("backup", "list", new_url)[1])
        log_event("backup verify:", *standby.run_command("backup", "verify", new_url))
        assert target.run_command("restore", new_url, "--activate")[0] == 0
        return 200, target.send_request("GET", "/v1/orgs/acme/documents/t-1")[0]


if __name__ == "__main__":
    run_case(run_scenario)

"""A planned move that follows the advice of its refusal must not open a backup of a deleted repository.

The standby has backup 3, and the repository is created again with backup 1. With --control, the repository is kept.
"""
import re
import shutil
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as primary, start_cluster(*CLUSTER_FLAGS) as standby:
        url = f"file://{directory}/search"
        for version in range(1, 4):
            primary.put_document("salaries", version, "ticket", allow=["user:ann"])
            assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        if not is_control:
            shutil.rmtree(f"{directory}/search")
        primary.require_success("PUT", "/v1/orgs/acme/documents/salaries/acl", {"version": 4, "allow": []})
        exit_code, output = primary.run_command("backup", "create", url)
        assert exit_code == 0, output
        backup_number = output.splitlines()[-1].split()[0]
        time.sleep(2)
        log_event("restore status:", standby.run_command("restore", "status")[1])
        exit_code, output = standby.run_command("restore", url, "--backup", backup_number, "--activate")
        log_event(f"restore --backup {backup_number} --activate:", exit_code, output)
        if advice := re.search(r"name backup (\d+)", output):
            log_event(f"restore --backup {advice[1]} --activate:", *standby.run_command("restore", url, "--backup", advice[1], "--activate"))
        status, _ = standby.send_request("GET", "/v1/orgs/acme/documents/salaries?user=ann")
        assert status in (200, 404, 503)
        return "ann reads the document: False", f"ann reads the document: {status == 200}"


if __name__ == "__main__":
    run_case(run_scenario)

"""If a repository has lost its latest manifest, `restore` must not take the previous backup for the latest.

Backup 2 revokes ann's access. With --control, its manifest stays.
"""
import os
import tempfile

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as source, start_cluster(*CLUSTER_FLAGS) as target:
        url = f"file://{directory}"
        for version, allow in ((1, ["user:ann"]), (2, [])):
            source.put_document("salaries", version, "ticket", allow=allow)
            assert source.run_command("backup", "create", url)[0] == 0
        if not is_control:
            os.remove(f"{directory}/backups/999999999997-2")
        log_event("restore:", *target.run_command("restore", url, "--activate"))
        status, _ = target.send_request("GET", "/v1/orgs/acme/documents/salaries?user=ann")
        return {"status": 404, "is_intact": is_control}, {"status": status, "is_intact": source.run_command("backup", "verify", url)[0] == 0}


if __name__ == "__main__":
    run_case(run_scenario)

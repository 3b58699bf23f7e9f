"""The planned move's `restore URL --backup N --activate` must open with the backup that `backup create` has printed, or not at all.

The repository has been created again, so the standby's backup 1 is not the repository's. With --control, it has not.
"""
import shutil
import tempfile

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as primary, start_cluster(*CLUSTER_FLAGS) as standby:
        url = f"file://{directory}/search"
        primary.put_document("salaries", 1, "ticket", allow=["user:ann"])
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        if not is_control:
            shutil.rmtree(f"{directory}/search")
        primary.require_success("PUT", "/v1/orgs/acme/documents/salaries/acl", {"version": 2, "allow": []})
        assert primary.run_command("backup", "create", url)[0] == 0
        number = primary.require_success("GET", f"/v1/backups?url={url}")["backups"][0]["number"]
        log_event("restore status:", standby.run_command("restore", "status")[1])
        exit_code, output = standby.run_command("restore", url, "--backup", str(number), "--activate")
        log_event(f"restore --backup {number} --activate:", exit_code, output)
        if exit_code != 0:
            return "closed", "closed"
        return [], [hit["id"] for hit in standby.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann"})["hits"]]


if __name__ == "__main__":
    run_case(run_scenario)

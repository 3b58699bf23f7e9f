"""A standby whose backup has been pruned must open with `restore URL --backup N --activate`, and without an organization whose erasure is recorded.

The standby is down while the primary erases, takes two backups and prunes. With --control, backup 2 is damaged instead, and nothing is pruned.
"""
import glob
import os
import signal
import tempfile

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as primary, start_cluster(*CLUSTER_FLAGS) as standby:
        url = f"file://{directory}/search"
        for org in "acme", "shop":
            primary.put_document("t-1", 1, "ticket", org=org)
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        standby.nodes[0].stop_process(signal.SIGTERM)
        primary.require_success("DELETE", "/v1/orgs/shop")
        primary.put_document("t-1", 2, "ticket")
        for flags in [], ["--full"]:
            assert primary.run_command("backup", "create", url, *flags)[0] == 0
        if is_control:
            for path in glob.glob(f"{directory}/search/chunks/backups/*2/*"):
                os.truncate(path, 10)
        else:
            assert primary.run_command("backup", "prune", url, "--keep", "0")[0] == 0
        standby.nodes[0].start_process()
        assert standby.wait_until_healthy()
        exit_code, output = standby.run_command("restore", url, "--backup", "1", "--activate")
        log_event("restore --backup 1 --activate:", exit_code, output)
        if exit_code != 0:
            log_event("restore activate:", *standby.run_command("restore", "activate"))
        statuses = {org: standby.send_request("GET", f"/v1/orgs/{org}/documents/t-1")[0] for org in ("acme", "shop")}
        return {"exit_code": 0, "acme": 200, "shop": 404}, {"exit_code": exit_code} | statuses


if __name__ == "__main__":
    run_case(run_scenario)

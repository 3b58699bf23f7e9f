"""After `verify` has found damage, `create --full` must take a backup that can be restored.

The damaged object is the record of another cluster's `backup erase`. With --control, it is the record that names a backup's number.
"""
import glob
import os
import tempfile

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[int, int]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as owner, start_cluster(*CLUSTER_FLAGS) as other:
        url = f"file://{directory}/search"
        for org in "acme", "shop":
            owner.put_document("t-1", 1, "ticket", org=org)
        assert owner.run_command("backup", "create", url)[0] == 0
        other.require_success("DELETE", "/v1/orgs/shop")
        assert other.run_command("backup", "erase", url, "--org", "shop")[0] == 0
        assert owner.run_command("backup", "create", url)[0] == 0
        os.truncate(sorted(glob.glob(f"{directory}/search/erasures/*"))[-1 if is_control else 0], 10)
        exit_code, output = owner.run_command("backup", "verify", url)
        log_event("backup verify:", exit_code, output)
        assert exit_code == 1
        owner.require_success("DELETE", "/v1/orgs/shop")
        for arguments in ["erase", url, "--org", "shop"], ["create", url, "--full"], ["prune", url, "--keep", "0"]:
            assert owner.run_command("backup", *arguments)[0] == 0
        exit_code, output = other.run_command("restore", url, "--activate")
        log_event("restore:", exit_code, output)
        return 0, exit_code


if __name__ == "__main__":
    run_case(run_scenario)

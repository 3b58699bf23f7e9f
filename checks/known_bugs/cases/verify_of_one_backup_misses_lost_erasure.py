"""If `backup verify --backup 1` passes, a restore of backup 1 must keep an organization erased that backup 2 has recorded.

The record in erasures/ is lost. --control keeps it.
"""
import glob
import os
import tempfile

from local_cluster import log_event, run_case, start_cluster

SHAPE = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*SHAPE) as source, start_cluster(*SHAPE) as target:
        repository = f"file://{directory}"
        source.put_document("t-1", 1, "ticket")
        source.put_document("t-1", 1, "ticket", org="shop")
        assert source.run_command("backup", "create", repository)[0] == 0
        source.require_success("DELETE", "/v1/orgs/shop")
        assert source.run_command("backup", "create", repository)[0] == 0
        [record_path] = glob.glob(f"{directory}/erasures/*")
        if not is_control:
            os.remove(record_path)
        exit_code, output = source.run_command("backup", "verify", repository, "--backup", "1")
        log_event("backup verify --backup 1:", exit_code, output)
        restore_exit_code, output = target.run_command("restore", repository, "--backup", "1", "--activate")
        log_event("restore:", restore_exit_code, output)
        if exit_code != 0 or restore_exit_code != 0:
            return "reported", "reported"
        return 410, target.send_request("PUT", "/v1/orgs/shop/documents/t-1", {"version": 1, "body": "ticket"})[0]


if __name__ == "__main__":
    run_case(run_scenario)

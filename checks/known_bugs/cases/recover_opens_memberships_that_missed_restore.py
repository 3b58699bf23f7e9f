"""`recover` must not open a split organization's memberships from a survivor that has missed their whole restore, and the organization must stay usable.

A client keeps writing a membership during the recovery. With --control, the survivor misses only the activation. With --cancel, the operator cancels instead.
"""
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, log_event, run_case, start_cluster
from split_restore_support import count_readable_documents, export_lines, finish_upload, list_copysets, recover_from_survivor, start_upload


def write_memberships(target: Cluster, has_recovered: threading.Event) -> None:
    while not has_recovered.wait(0.01):
        target.send_request("PUT", "/v1/orgs/acme/groups/staff/members/user:ann?version=1", timeout_seconds=0.2)


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target, ThreadPoolExecutor() as executor:
        survivor, *lost_nodes = list_copysets(target)[0]
        assert target.wait_until_healthy()
        if not is_control:
            survivor.stop_process()
        start_upload(target, lines[:1])
        finish_upload(target, lines, 1, position)
        time.sleep(1)
        survivor.stop_process()
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        assert count_readable_documents(target, "eve") == 0
        for node in lost_nodes:
            node.stop_process()
        has_recovered = threading.Event()
        executor.submit(write_memberships, target, has_recovered)
        try:
            recover_from_survivor(target, survivor, lost_nodes)
        finally:
            has_recovered.set()
        command = "cancel" if "--cancel" in sys.argv else "activate"
        log_event(f"restore {command}:", target.run_command("restore", command))
        leaked_count = count_readable_documents(target, "eve")
        log_event("with --accept-data-loss:", target.run_command("restore", command, "--accept-data-loss"))
        target.require_success("PUT", "/v1/orgs/acme/groups/contractors/members/user:eve?version=1")
        return (0, 0, True), (leaked_count, count_readable_documents(target, "eve"), count_readable_documents(target, "ann") > 0)


if __name__ == "__main__":
    run_case(run_scenario)

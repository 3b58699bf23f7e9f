"""`recover` must not open a split organization's memberships from a survivor that has missed their whole restore, even if the configuration does not list it.

64 later restores displace it. With --control, the survivor stops after the restore.
A client keeps writing a membership during the recovery. With --cancel, the operator cancels the new restore.
"""
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, log_event, run_case, start_cluster
from recover_opens_memberships_that_missed_restore import write_memberships
from split_restore_support import count_readable_documents, export_lines, finish_upload, list_copysets, recover_from_survivor, start_upload

LISTED_RESTORE_COUNT = 64


def run_canceled_restore(target: Cluster, number: int) -> None:
    target.require_success("PUT", f"/v1/restores/later-{number}", {"org": f"org-{number}"})
    target.require_success("DELETE", f"/v1/restores/later-{number}")


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target, ThreadPoolExecutor(8) as executor:
        assert target.wait_until_healthy()
        survivor, *lost_nodes = list_copysets(target)[0]
        if not is_control:
            survivor.stop_process()
        start_upload(target, lines[:1])
        finish_upload(target, lines, 1, position)
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(1)
        assert not is_control or target.wait_until_healthy()
        survivor.stop_process()
        list(executor.map(run_canceled_restore, [target] * (LISTED_RESTORE_COUNT + 1), range(LISTED_RESTORE_COUNT + 1)))
        time.sleep(2)  # The last cluster map reaches every running node.
        assert count_readable_documents(target, "eve") == 0
        for node in lost_nodes:
            node.stop_process()
        has_recovered = threading.Event()
        executor.submit(write_memberships, target, has_recovered)
        try:
            recover_from_survivor(target, survivor, lost_nodes)
        finally:
            has_recovered.set()
        command = ("restore", "cancel" if "--cancel" in sys.argv else "activate", "--org", "acme")
        log_event(*command, target.run_command(*command))
        leaked_count = count_readable_documents(target, "eve")
        log_event("with --accept-data-loss:", target.run_command(*command, "--accept-data-loss"))
        target.require_success("PUT", "/v1/orgs/acme/groups/contractors/members/user:eve?version=1")
        return (0, 0, True), (leaked_count, count_readable_documents(target, "eve"), count_readable_documents(target, "ann") > 0)


if __name__ == "__main__":
    run_case(run_scenario)

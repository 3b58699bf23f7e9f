"""After `recover`, `restore cancel` must not delete the memberships of an organization whose documents stay open.

The survivor of the memberships' copyset has the whole backup, and misses only the activation. --control repeats the activation instead.
With --erase, the organization is erased after the refusal, and the cancellation must then succeed.
"""
import sys
import time

from local_cluster import log_event, run_case, start_cluster
from split_restore_support import DOCUMENT_COUNT, count_readable_documents, export_lines, finish_upload, list_copysets, recover_from_survivor, start_upload


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target:
        start_upload(target, lines[:DOCUMENT_COUNT])
        finish_upload(target, lines, DOCUMENT_COUNT, position)
        survivor, *lost_nodes = list_copysets(target)[0]
        time.sleep(1)
        survivor.stop_process()
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        assert count_readable_documents(target, "eve") == 0
        recover_from_survivor(target, survivor, lost_nodes)
        assert target.summarize_search() == (503, "restoring")
        exit_code, output = target.run_command("restore", "activate" if is_control else "cancel")
        log_event(exit_code, output)
        leaked_count = count_readable_documents(target, "eve")
        if exit_code != 0 and "--erase" in sys.argv:
            log_event(target.send_request("DELETE", "/v1/orgs/acme"))
            assert target.run_command("restore", "cancel")[0] == 0
        elif exit_code != 0:
            assert target.run_command("restore", "activate")[0] == 0
            assert count_readable_documents(target, "ann") == DOCUMENT_COUNT
        return 0, leaked_count + count_readable_documents(target, "eve")


if __name__ == "__main__":
    run_case(run_scenario)

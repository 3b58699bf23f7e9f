"""After `recover`, `restore activate` must not open a split organization without the members of the group that its documents deny.

The survivor of the memberships' copyset stops before the upload. With --control, it has the whole backup, and misses only the activation.
"""
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from recover_opens_partial_restore import change_restore
from split_restore_support import count_readable_documents, export_lines, finish_upload, list_copysets, recover_from_survivor


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target:
        change_restore(target, "PUT", "", {}, "empty")
        survivor, *lost_nodes = list_copysets(target)[0]
        if not is_control:
            time.sleep(1)
            survivor.stop_process()
        change_restore(target, "POST", "/upload", {"number": 1, "format": 2, "fingerprint": "full", "stream_count": 1}, "receiving")
        finish_upload(target, lines, 0, position)
        time.sleep(1)
        survivor.stop_process()
        change_restore(target, "POST", "/activate", None, "active")
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        assert count_readable_documents(target, "eve") == 0
        recover_from_survivor(target, survivor, lost_nodes)
        assert target.summarize_search() == (503, "restoring")
        exit_code, output = target.run_command("restore", "activate")
        log_event("restore activate:", exit_code, output)
        assert exit_code == 3 and not is_control or poll_until(lambda: count_readable_documents(target, "ann") > 0, 10)
        return {"denied_user_reads": False}, {"denied_user_reads": count_readable_documents(target, "eve") > 0}


if __name__ == "__main__":
    run_case(run_scenario)

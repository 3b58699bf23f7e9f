"""A restore must not be activated without the lines that a partition lacks because `recover` has recreated it from a copy from before its split.

The parent has counted those lines, and survives. With --control, the copy is from after the upload.
The activation may be refused in both cases, and the cancellation must then succeed.
"""
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from split_restore_support import DOCUMENT_COUNT, count_readable_documents, export_lines, finish_upload, list_copysets, recover_from_survivor, start_upload


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1") as target:
        lagging, *others = list_copysets(target)[0]
        start_upload(target, lines[:5])
        if is_control:
            finish_upload(target, lines, 5, position)
        time.sleep(1)
        lagging.save_disk()
        assert target.wait_until_healthy()
        if not is_control:
            finish_upload(target, lines, 5, position)
        target.require_success("POST", "/v1/orgs/acme/split", {"partitions": 4})
        assert poll_until(lambda: any(others[0] not in nodes for nodes in list_copysets(target)), 30) and target.wait_until_healthy()
        time.sleep(3)
        parent_nodes, *child_nodes = list_copysets(target)
        current = next(node for node in parent_nodes if node != lagging and any(node not in nodes for nodes in child_nodes))
        lagging.stop_process()
        lagging.restore_disk()
        recover_from_survivor(target, lagging, [node for node in target.nodes if node not in (lagging, current)])
        exit_code, output = target.run_command("restore", "activate")
        log_event(exit_code, output)
        if exit_code != 0:
            assert target.run_command("restore", "cancel")[0] == 0
        return "missing documents: 0", f"missing documents: {0 if exit_code else DOCUMENT_COUNT - count_readable_documents(target, 'ann')}"


if __name__ == "__main__":
    run_case(run_scenario)

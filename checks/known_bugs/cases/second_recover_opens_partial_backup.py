"""A second `recover` must not let `restore activate` open a part of a backup under the undecided restore of the first one.

The first recovery takes the documents' copyset back to before the activation, and the second one the memberships' copyset to
before the membership of eve. With --control, the second survivor has the whole backup, and the activation must succeed.
"""
import time

from local_cluster import log_event, run_case, start_cluster
from split_restore_support import DOCUMENT_COUNT, count_readable_documents, export_lines, finish_upload, list_copysets, recover_from_survivor, start_upload


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target:
        home_nodes = list_copysets(target)[0]
        other_nodes = [node for node in target.nodes if node not in home_nodes]
        assert other_nodes in list_copysets(target)
        start_upload(target, lines[:DOCUMENT_COUNT])
        if is_control:
            finish_upload(target, lines, DOCUMENT_COUNT, position)
        time.sleep(1)
        home_nodes[0].save_disk()
        assert target.wait_until_healthy()
        if not is_control:
            finish_upload(target, lines, DOCUMENT_COUNT, position)
        time.sleep(1)
        other_nodes[0].stop_process()
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        recover_from_survivor(target, other_nodes[0], other_nodes[1:])
        assert target.summarize_search() == (503, "restoring")
        for node in home_nodes:
            node.stop_process()
        home_nodes[0].restore_disk()
        recover_from_survivor(target, home_nodes[0], home_nodes[1:])
        log_event(*target.run_command("restore", "activate"))
        assert not is_control or count_readable_documents(target, "ann") == DOCUMENT_COUNT
        return 0, count_readable_documents(target, "eve")


if __name__ == "__main__":
    run_case(run_scenario)

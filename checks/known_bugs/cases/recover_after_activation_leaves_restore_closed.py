"""If `recover` loses the cluster map with an activation that some partitions have applied, the operator must be able to open the others with their documents.

One node of the control group is paused, and the other processes poll it for the map. The other two are lost right after the activation.
With --control, they are lost 4 s later.
"""
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from split_restore_support import DOCUMENT_COUNT, count_readable_documents, export_lines, finish_upload, recover_from_survivor, start_upload


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target:
        start_upload(target, lines[:1])
        finish_upload(target, lines, 1, position)
        time.sleep(1)
        replicas = sorted(target.require_success("GET", "/v1/cluster")["control"]["replicas"], key=lambda replica: replica["state"] == "leader")
        survivor, *lost_nodes = [node for replica in replicas for node in target.nodes if node.get_flag("--listen") == replica["address"]]
        survivor.send_signal(signal.SIGSTOP)
        time.sleep(2)  # Its partitions elect other leaders, and each poll at another node ends.
        # After each change of the map, a process polls the next node.
        for _ in range(4):
            target.require_success("POST", "/v1/tokens", {"role": "search"})
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(4 if is_control else 0)
        for node in [*lost_nodes, survivor]:
            node.stop_process()
        recover_from_survivor(target, survivor, lost_nodes)
        if (result := target.run_command("restore", "activate"))[0] != 0:
            log_event("restore activate:", result)
            log_event("with --accept-data-loss:", target.run_command("restore", "activate", "--accept-data-loss"))
        poll_until(lambda: count_readable_documents(target, "ann") == DOCUMENT_COUNT, 30)
        return {"ann": DOCUMENT_COUNT, "eve": 0}, {user: count_readable_documents(target, user) for user in ("ann", "eve")}


if __name__ == "__main__":
    run_case(run_scenario)

"""A cancellation that a second `recover` interrupts must not delete the memberships of documents that stay open.

Of three copysets, the first recovery takes one with documents back to before the activation, and the operator cancels its restore.
The memberships' copyset fails before that ends. Its survivor has the whole backup, and misses only the activation.
With --control, the cancellation ends before that failure.
"""
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from split_restore_support import DOCUMENT_COUNT, count_readable_documents, export_lines, finish_upload, list_copysets, recover_from_survivor, start_upload


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "9", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target:
        def get_last_restore() -> dict[str, str]:
            return target.require_success("GET", "/v1/restores")["restores"][-1]

        home_nodes, *copysets = list_copysets(target)
        closed_nodes, open_nodes = {tuple(nodes): nodes for nodes in copysets if nodes != home_nodes}.values()
        assert len({*home_nodes, *closed_nodes, *open_nodes}) == 9
        start_upload(target, lines[:DOCUMENT_COUNT])
        finish_upload(target, lines, DOCUMENT_COUNT, position)
        time.sleep(1)
        home_nodes[0].save_disk()
        assert target.wait_until_healthy()
        closed_nodes[0].stop_process()
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        recover_from_survivor(target, closed_nodes[0], closed_nodes[1:])
        assert count_readable_documents(target, "eve") == 0
        path = f"/v1/restores/{get_last_restore()['id']}"
        assert list_copysets(target)[0] == home_nodes, "a replica of the memberships has moved"
        status, response = target.send_request("DELETE", path)
        assert status in (200, 202), response
        if is_control:
            assert poll_until(lambda: get_last_restore()["state"] == "canceled", 20)
            time.sleep(2)
        for node in home_nodes:
            node.send_signal(signal.SIGKILL)
        for node in home_nodes:
            node.stop_process()
        log_event("cancellation:", status, response["state"])
        home_nodes[0].restore_disk()
        recover_from_survivor(target, home_nodes[0], home_nodes[1:])
        time.sleep(3)
        log_event(target.run_command("restore", "status")[1])
        leaked_count = count_readable_documents(target, "eve")
        log_event("search of eve:", target.summarize_search(user="eve"))
        if get_last_restore()["state"] == "standby":
            assert target.run_command("restore", "activate")[0] == 0
        log_event("memberships:", target.send_request("GET", "/v1/orgs/acme/groups/contractors/members"))
        return 0, max(leaked_count, count_readable_documents(target, "eve"))


if __name__ == "__main__":
    run_case(run_scenario)

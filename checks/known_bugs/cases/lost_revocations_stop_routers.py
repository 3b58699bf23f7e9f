"""Without a control majority, a partition with a majority must keep serving, even if the lost cluster maps revoked over 128 tokens.

One control member hangs while a token is revoked with its 140 descendants, and is then restarted. The other two crash just before that.
With --control, the token has 100 descendants.
"""
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "4", "--routers", "2", "--partitions", "2") as cluster:
        org_by_partition = {int(cluster.put_document("t-1", 1, "ticket", org=f"org{index}")["position"][-8:], 16): f"org{index}" for index in range(40)}
        parent = cluster.require_success("POST", "/v1/tokens", {"role": "admin"})
        for _ in range(100 if is_control else 140):
            cluster.require_success("POST", "/v1/tokens", {"role": "search"}, token=parent["token"])
        assert cluster.wait_until_healthy()
        status = cluster.require_success("GET", "/v1/cluster")
        *crashed_nodes, paused_node = sorted(cluster.nodes[:3], key=lambda node: node.get_flag("--listen") != status["control_leader"])
        crashed_addresses = {node.get_flag("--listen") for node in crashed_nodes}
        org = next(org_by_partition[partition["id"]] for partition in status["partitions"]
                   if sum(replica["address"] in crashed_addresses for replica in partition["replicas"]) < 2)
        paused_node.send_signal(signal.SIGSTOP)
        # Each new map moves a poll to the next control member, until it waits for the paused one.
        for _ in range(6):
            cluster.require_success("POST", "/v1/tokens", {"role": "search"})
            time.sleep(0.02)
        cluster.send_request("DELETE", f"/v1/tokens/{parent['id']}?descendants=true", timeout_seconds=0.3)
        for process in *crashed_nodes, paused_node, cluster.routers[0]:
            process.stop_process()
        paused_node.start_process()
        for _ in range(6):  # The router's lease expires. It is renewed only while requests arrive.
            cluster.summarize_search(org=org, router_index=1, timeout_seconds=1)
            time.sleep(1)
        is_serving = poll_until(lambda: cluster.summarize_search(org=org, router_index=1)[0] == 200, 8)
        if is_serving:
            assert cluster.summarize_search(org=org, router_index=1, token=parent["token"])[0] == 401, "the partition has missed the revocation"
        else:
            log_event(cluster.send_request("POST", f"/v1/orgs/{org}/search", {"query": "ticket", "user": "ann"}, router_index=1))
        return {"is_serving": True}, {"is_serving": is_serving}


if __name__ == "__main__":
    run_case(run_scenario)

"""A node keeps a replica from before a split as the last copy of one half, and erases an organization of the other half ahead of its log.

`recover` must restore the lost half from that replica. With --control, nothing is erased.
"""
import pathlib
import secrets

from local_cluster import Cluster, Process, log_event, poll_until, run_case, start_cluster

REDACTION_TIMEOUT_SECONDS = 45


def list_partition_nodes(cluster: Cluster) -> dict[int, list[Process]]:
    description = cluster.require_success("GET", "/v1/cluster")
    node_by_address = {node.get_flag("--listen"): node for node in cluster.nodes}
    node_by_id = {node["id"]: node_by_address[node["address"]] for node in description["nodes"]}
    return {partition["id"]: [node_by_id[replica["node_id"]] for replica in partition["replicas"]] for partition in description["partitions"]}


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1") as cluster:
        orgs = [f"org{number}" for number in range(12)]
        for org in orgs:
            cluster.put_document("ticket", 1, "ticket", org=org)
        # The size makes the controller move the halves to separate nodes.
        cluster.write_bulk([{"op": "put", "org": "acme", "id": str(number), "version": 1, "body": secrets.token_hex(2000)} for number in range(4000)])
        assert cluster.wait_until_healthy()
        outdated_node = list_partition_nodes(cluster)[1][0]
        outdated_node.save_disk()
        assert cluster.wait_until_healthy()
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 2})
        assert poll_until(lambda: not set.intersection(*map(set, list_partition_nodes(cluster).values())), 60), "the halves share a node"
        assert cluster.wait_until_healthy()
        nodes_by_partition = list_partition_nodes(cluster)
        lost_nodes = [node for node in nodes_by_partition[max(nodes_by_partition)] if node is not outdated_node]
        log_event("the outdated node is in partition", [partition_id for partition_id, nodes in nodes_by_partition.items() if outdated_node in nodes])
        erased_org = next(org for org in orgs if int(cluster.put_document("probe", 1, "probe", org=org)["position"][-8:], 16) == 1)
        orgs.remove(erased_org)
        outdated_node.stop_process()
        outdated_node.restore_disk()
        if not is_control:
            cluster.require_success("DELETE", f"/v1/orgs/{erased_org}")
        for node in lost_nodes:
            node.stop_process()
        outdated_node.start_process()
        log_path = pathlib.Path(outdated_node.log_path)
        log_event("redacted:", poll_until(lambda: "ahead of the log" in log_path.read_text(), REDACTION_TIMEOUT_SECONDS))
        assert "keeping an outdated replica" in log_path.read_text()

        for _ in range(2):  # Exit code 4 asks for a repetition.
            exit_code, output = cluster.run_command(
                "recover", "--join", ",".join(node.get_flag("--listen") for node in cluster.nodes), "--credentials", f"{cluster.directory}/credentials",
                "--lost", ",".join(node.get_flag("--listen") for node in lost_nodes), "--accept-data-loss", "--timeout", "30s")
            log_event("recover:", exit_code, output.splitlines()[-1])
            if exit_code != 4:
                break
        found_count = sum(cluster.send_request("GET", f"/v1/orgs/{org}/documents/ticket", timeout_seconds=2)[0] == 200 for org in orgs)
        return {"exit_code": 0, "found_count": len(orgs)}, {"exit_code": exit_code, "found_count": found_count}


if __name__ == "__main__":
    run_case(run_scenario)

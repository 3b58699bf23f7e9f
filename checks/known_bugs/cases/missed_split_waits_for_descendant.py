"""A node returns with a disk from before a split, while the other half of that split is down. Its own half must accept writes with it and one more replica.

With --control, the other half stays up.
"""
import secrets

from last_copy_keeps_erased_data import list_partition_nodes
from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1") as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": str(number), "version": 1, "body": secrets.token_hex(2000)} for number in range(4000)])
        assert cluster.wait_until_healthy()
        outdated_node = list_partition_nodes(cluster)[1][0]
        outdated_node.save_disk()
        assert cluster.wait_until_healthy()
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 2})
        assert poll_until(lambda: not set.intersection(*map(set, list_partition_nodes(cluster).values())), 60), "the halves share a node"
        assert cluster.wait_until_healthy()
        (_, other_half_nodes), (own_id, own_half_nodes) = sorted(list_partition_nodes(cluster).items(), key=lambda item: outdated_node in item[1])
        org = next(f"org{number}" for number in range(50) if int(cluster.put_document("ticket", 1, "ticket", org=f"org{number}")["position"][-8:], 16) == own_id)
        outdated_node.stop_process()
        outdated_node.restore_disk()
        for node in [] if is_control else other_half_nodes:
            node.stop_process()
        outdated_node.start_process()

        def list_replica_states() -> list[str]:
            partition = next(partition for partition in cluster.require_success("GET", "/v1/cluster")["partitions"] if partition["id"] == own_id)
            return [replica["state"] for replica in partition["replicas"]]

        poll_until(lambda: set(list_replica_states()) == {"leader", "follower"}, 10)
        log_event(list_replica_states(), [line[:250] for line in open(outdated_node.log_path) if "level=INFO" not in line][-2:])
        next(node for node in own_half_nodes if node is not outdated_node).stop_process()
        is_writable = poll_until(lambda: cluster.send_request("PUT", f"/v1/orgs/{org}/documents/ticket", {"version": 2})[0] == 200, 5)
        return {"is_writable": True}, {"is_writable": is_writable}


if __name__ == "__main__":
    run_case(run_scenario)

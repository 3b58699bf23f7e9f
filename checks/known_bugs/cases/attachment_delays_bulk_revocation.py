"""A revocation in a bulk request must not wait for the indexing of another client's attachment.

The organization has four partitions. One client puts 8 MB of Base64 into a partition without the memberships. Another then sends a bulk
request with a text of 152 KB for that partition, and a remove_member. The time depends on the speed of a core. --control omits the attachment.
"""
import base64
import concurrent.futures
import json
import random
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

MAX_DELAY_SECONDS = 3
ATTACHMENT_BYTES = 6_000_000


def run_scenario(is_control: bool, is_attachment_in_bulk: bool = False, uses_home_partition: bool = False) -> tuple[object, object]:
    attachment = base64.encodebytes(random.Random(1).randbytes(ATTACHMENT_BYTES)).decode()
    with start_cluster("--nodes", "1", "--routers", "1", "--split-org", "acme=4") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        membership = {"op": "add_member", "org": "acme", "group": "agents", "principal": "user:bob", "version": 1}
        home_position = cluster.require_success("POST", "/v1/bulk", json.dumps(membership).encode())["items"][0]["position"]
        cluster.put_document("secret", 1, "ticket", allow=["group:agents"])
        ids_by_partition: dict[str, list[str]] = {}
        for index in range(40):
            ids_by_partition.setdefault(get_partition(cluster.put_document(f"t-{index}", 1, "text")["position"]), []).append(f"t-{index}")
        mail_id, note_id = next(ids for partition, ids in ids_by_partition.items() if (partition == get_partition(home_position)) == uses_home_partition and len(ids) > 1)[:2]
        body = "printer is offline " * 8000
        if not is_control and is_attachment_in_bulk:
            body = attachment
        elif not is_control:
            executor.submit(cluster.put_document, mail_id, 2, attachment)
            assert poll_until(lambda: cluster.require_success("GET", f"/v1/orgs/acme/documents/{mail_id}/acl")["version"] == 2, 20)
            time.sleep(0.3)
        lines = [{"op": "put", "org": "acme", "id": note_id, "version": 2, "body": body}, membership | {"op": "remove_member", "version": 2}]
        start_time = time.monotonic()
        bulk = executor.submit(cluster.send_request, "POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode())
        assert poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/secret?user=bob")[0] == 404, 30), bulk.result()
        delay_seconds = time.monotonic() - start_time
        log_event(f"bob lost access after {delay_seconds:.1f} s; statuses:", [item["status"] for item in bulk.result()[1]["items"]])
        return {"is_revoked_in_time": True}, {"is_revoked_in_time": delay_seconds <= MAX_DELAY_SECONDS}


def get_partition(position: str) -> str:
    return position[-8:]


if __name__ == "__main__":
    run_case(run_scenario)

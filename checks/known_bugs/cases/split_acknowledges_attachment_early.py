"""An organization is split while a ticket of 8 MB with a Base64 attachment is indexed. That must be searchable within 5 s of its acknowledgment.

The ticket's ID falls into a new partition. The time depends on the speed of a core. With --control, there is no split.
"""
import base64
import concurrent.futures
import random
import time

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster

VISIBILITY_SECONDS, ATTACHMENT_BYTES = 5, 6_000_000


def put_attachment(cluster: Cluster) -> float:
    """Return the time of the acknowledgment."""
    start_time = time.monotonic()
    cluster.put_document("email", 1, "mail\n\n" + base64.encodebytes(random.Random(1).randbytes(ATTACHMENT_BYTES)).decode())
    log_event(f"the put took {time.monotonic() - start_time:.1f} s")
    return time.monotonic()


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{index}", "version": 1, "body": "printer"} for index in range(200)])
        attachment_put = executor.submit(put_attachment, cluster)
        assert poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/email/acl")[0] == 200, 10)
        if not is_control:
            cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 4})
        acknowledgement_time, stale_seconds = attachment_put.result(), 0.0
        while stale_seconds < 60:
            start_seconds = time.monotonic() - acknowledgement_time
            if cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "mail", "user": "ann", "snippets": False})["hits"]:
                break
            stale_seconds = start_seconds
            time.sleep(0.1)
        log_event(f"the last search without the ticket started {stale_seconds:.1f} s after its acknowledgment")
        return {"is_visible_in_time": True}, {"is_visible_in_time": stale_seconds <= VISIBILITY_SECONDS}


if __name__ == "__main__":
    run_case(run_scenario)

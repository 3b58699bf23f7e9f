"""An organization is split while one of its tickets, with a Base64 attachment, is being indexed.
Its searches, and those of an idle organization in the same partition, must still be answered.

The ticket's ID falls into a new partition. The time depends on the speed of a core. With --control, there is no split.
"""
import base64
import concurrent.futures
import random
import time

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster

ATTACHMENT_BYTES, DOCUMENT_COUNT, MAX_SEARCH_SECONDS = 6_000_000, 200, 3
ORGS = ["acme", "other"]


def has_blocked_search(cluster: Cluster, org: str) -> bool:
    """Search org until an answer is fresh."""
    searches, first_start_time = [], time.monotonic()
    while time.monotonic() < first_start_time + 60:
        start_time = time.monotonic()
        status, response = cluster.send_request("POST", f"/v1/orgs/{org}/search", {"query": "printer", "user": "ann"})
        searches.append((round(time.monotonic() - start_time, 1), status, response.get("detail", "")))
        if status == 200 and not response["stale"]:
            break
        time.sleep(0.2)
    log_event(f"{org}: fresh after {time.monotonic() - first_start_time:.1f} s and {len(searches)} searches; the slowest: {max(searches)}")
    return any(status != 200 or seconds > MAX_SEARCH_SECONDS for seconds, status, _ in searches)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{index}", "version": 1, "body": "printer", "acl": {"version": 1, "allow": ["everyone"]}} for index in range(DOCUMENT_COUNT)])
        cluster.put_document("t", 1, "printer", org="other")
        attachment_put = executor.submit(cluster.put_document, "email", 1, "mail\n\n" + base64.encodebytes(random.Random(1).randbytes(ATTACHMENT_BYTES)).decode())
        assert poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/email/acl")[0] == 200, 10)
        if not is_control:
            cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 4})
        blocked_orgs = [org for org, is_blocked in zip(ORGS, executor.map(lambda org: has_blocked_search(cluster, org), ORGS)) if is_blocked]
        attachment_put.result()
        return {"blocked_orgs": []}, {"blocked_orgs": blocked_orgs}


if __name__ == "__main__":
    run_case(run_scenario)

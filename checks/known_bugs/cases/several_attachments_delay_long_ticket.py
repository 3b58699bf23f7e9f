"""While one attachment of 8 MB is indexed, four more arrive, and then a log of 200 KB. The log must be searchable within 5 s.

The time depends on the speed of a core. With --control, the log is in another organization of the same partition.
"""
import base64
import concurrent.futures
import os
import random
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

VISIBILITY_SECONDS = 5
ATTACHMENT_BYTES, IDENTIFIER_COUNT = 6_000_000, 15_000
LATER_ATTACHMENT_COUNT = int(os.environ.get("LATER_ATTACHMENT_COUNT", 4))


def run_scenario(is_control: bool) -> tuple[object, object]:
    log_org = "other" if is_control else "acme"
    log_text = "printer " + " ".join(f"req-{index * 2654435761 % 2**32:08x}" for index in range(IDENTIFIER_COUNT))
    attachment = "mail\n\n" + base64.encodebytes(random.Random(1).randbytes(ATTACHMENT_BYTES)).decode()
    with concurrent.futures.ThreadPoolExecutor() as executor, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        for org in ("acme", "other"):
            cluster.put_document("note", 1, "scanner", org=org)
        body = {"version": 1, "body": attachment, "acl": {"version": 1, "allow": ["everyone"]}}
        for indexes in (range(1), range(1, 1 + LATER_ATTACHMENT_COUNT)):
            for index in indexes:
                executor.submit(cluster.send_request, "PUT", f"/v1/orgs/acme/documents/mail-{index}", body)
            stored_count = sum(poll_until(lambda: cluster.send_request("GET", f"/v1/orgs/acme/documents/mail-{index}/acl")[0] == 200, 2) for index in indexes)
            assert stored_count == len(indexes), stored_count
        time.sleep(0.8)  # The maintenance loop starts the overtaking tasks.
        status, _ = cluster.send_request("PUT", f"/v1/orgs/{log_org}/documents/note", {"version": 2, "body": log_text})
        assert status == 200, status
        acknowledgment_time, stale_seconds = time.monotonic(), 0.0
        while (start_seconds := time.monotonic() - acknowledgment_time) < 60:
            if cluster.require_success("POST", f"/v1/orgs/{log_org}/search", {"query": "printer", "user": "ann", "snippets": False})["hits"]:
                break
            stale_seconds = start_seconds
            time.sleep(0.1)
        log_event(f"the last search without the log started {stale_seconds:.1f} s after its acknowledgment")
        return {"is_visible_in_time": True}, {"is_visible_in_time": stale_seconds <= VISIBILITY_SECONDS}


if __name__ == "__main__":
    run_case(run_scenario)

"""While a ticket of 8 MB with a Base64 attachment is indexed, another client puts a log of 1.9 MB once. That must be searchable within 5 s.

The time depends on the speed of a core. With --control, the attachment is in another organization of the same partition.
"""
import base64
import concurrent.futures
import random
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

VISIBILITY_SECONDS = 5
ATTACHMENT_BYTES, IDENTIFIER_COUNT = 6_000_000, 145_000


def run_scenario(is_control: bool) -> tuple[object, object]:
    attachment_org = "other" if is_control else "acme"
    log_text = "printer " + " ".join(f"req-{index * 2654435761 % 2**32:08x}" for index in range(IDENTIFIER_COUNT))
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.put_document("note", 1, "printer is offline")
        assert cluster.summarize_search("printer")[-1] == [("note", 1)]
        attachment_put = executor.submit(cluster.put_document, "mail", 1, "mail\n\n" + base64.encodebytes(random.Random(1).randbytes(ATTACHMENT_BYTES)).decode(), org=attachment_org)
        assert poll_until(lambda: cluster.send_request("GET", f"/v1/orgs/{attachment_org}/documents/mail/acl")[0] == 200, 10)
        status, _ = cluster.send_request("PUT", "/v1/orgs/acme/documents/note", {"version": 2, "body": log_text})
        assert status == 200, status
        acknowledgement_time, stale_seconds = time.monotonic(), 0.0
        while stale_seconds < 60:
            start_seconds = time.monotonic() - acknowledgement_time
            if cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "printer", "user": "ann", "snippets": False})["hits"]:
                break
            stale_seconds = start_seconds
            time.sleep(0.1)
        attachment_put.result()
        log_event(f"the last search without the log started {stale_seconds:.1f} s after its acknowledgment")
        return {"is_visible_in_time": True}, {"is_visible_in_time": stale_seconds <= VISIBILITY_SECONDS}


if __name__ == "__main__":
    run_case(run_scenario)

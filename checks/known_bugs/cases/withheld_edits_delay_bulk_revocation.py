"""A delete in a bulk request must not wait for the reads that compute grant_awaits for the withheld edits of earlier windows.

An invalid membership withholds 150,000 puts. The last line deletes a document of another organization. The time depends on the
speed of a core, so the limit is the time that the same request takes with a valid membership, in which all puts are written.
With --control, the puts are invalid too, so that none is withheld.
"""
import concurrent.futures
import time
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, encode_lines
from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster

PUT_COUNT = 150_000


def measure_delete_delay(cluster: Cluster, principal: str, put_version: int) -> float:
    document_id = f"secret-{principal.replace(':', '-')}"
    cluster.put_document(document_id, 1, "ticket", org="other")
    lines: list[dict[str, Any]] = [{"op": "add_member", "group": "agents", "principal": principal, "version": 1}]
    lines += [{"op": "put", "id": f"t-{index}", "version": put_version, "body": "ticket"} for index in range(PUT_COUNT)]
    body = encode_lines("acme", [*lines, {"op": "delete", "org": "other", "id": document_id, "version": 2}])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        bulk = executor.submit(cluster.send_request, "POST", "/v1/bulk", body, timeout_seconds=120)
        assert poll_until(lambda: cluster.send_request("GET", f"/v1/orgs/other/documents/{document_id}")[0] == 404, 100), bulk.result()[0]
        delay_seconds = time.monotonic() - start_time
        log_event(f"principal={principal}: deleted after {delay_seconds:.1f} s; item of line 2:", bulk.result()[1]["items"][1])
    return delay_seconds


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        written_seconds = measure_delete_delay(cluster, "user:eve", 1)
        withheld_seconds = measure_delete_delay(cluster, "eve", -1 if is_control else 1)
        return True, withheld_seconds <= 1.5 * written_seconds


if __name__ == "__main__":
    run_case(run_scenario)

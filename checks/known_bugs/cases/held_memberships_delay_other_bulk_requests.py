"""Membership requests that a reader of the feed holds must not delay or refuse their organization's bulk requests without a membership.

Over a link with 150 ms of delay, a split organization sends 250 bulk requests a second with a member of a group that is both allowed and denied.
--control has no reader.
"""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, encode_lines
from delaying_proxy import DelayingProxy
from local_cluster import log_event, run_case, start_cluster

REQUESTS_PER_SECOND = 250
LOAD_SECONDS = 15
MAX_PUT_SECONDS = 0.9


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster, ThreadPoolExecutor(1000) as executor:
        def send_line(line: dict[str, Any], *later_lines: dict[str, Any]) -> tuple[bool, float]:
            start_time = time.monotonic()
            status, response = cluster.send_request("POST", "/v1/bulk", encode_lines("acme", [line, *later_lines]))
            return status == 200 and all(item["status"] == 200 for item in response["items"]), time.monotonic() - start_time

        def build_put(index: int) -> dict[str, Any]:
            return {"op": "put", "id": f"t-{index % 100}", "version": index + 1, "body": "ticket"}

        def read_feed() -> None:
            query = ""
            while time.monotonic() < end_time:
                status, page = cluster.send_request("GET", f"/v1/changes?org=acme{query}")
                if status == 200:
                    query = f"&after={page['next']}"

        proxy = DelayingProxy()
        proxy.restart_node(cluster.nodes[0])
        assert cluster.wait_until_healthy()
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 2})
        for index, (allow, deny) in itertools.product(range(10), [(["group:agents"], []), (["everyone"], ["group:agents"])]):
            cluster.require_success("PUT", f"/v1/orgs/acme/documents/{len(deny)}-{index}", {"version": 1, "body": "ticket", "acl": {"version": 1, "allow": allow, "deny": deny}})
        proxy.delay_seconds = 0.15
        start_time = time.monotonic()
        end_time = start_time + LOAD_SECONDS
        reader = None if is_control else executor.submit(read_feed)
        memberships, puts = [], []
        for index in range(REQUESTS_PER_SECOND * LOAD_SECONDS):
            time.sleep(max(0, start_time + index / REQUESTS_PER_SECOND - time.monotonic()))
            memberships.append(executor.submit(send_line, build_put(index), {"op": "add_member", "group": "agents", "principal": f"user:{index % 100}", "version": index + 1}))
            if index % 20 == 0:
                puts.append(executor.submit(send_line, build_put(index)))
        membership_results, put_results = ([future.result() for future in futures] for futures in (memberships, puts))
        if reader:
            reader.result()
        slowest_membership_seconds = max(seconds for _, seconds in membership_results)
        delayed_count = sum(not is_written or seconds > MAX_PUT_SECONDS for is_written, seconds in put_results)
        log_event(f"{slowest_membership_seconds=:.2f} {delayed_count=} slowest_put_seconds={max(seconds for _, seconds in put_results):.2f}")
        assert is_control or slowest_membership_seconds > 1.5, "the reader has held no request"
        return {"has_delayed_puts": False}, {"has_delayed_puts": delayed_count > 0}


if __name__ == "__main__":
    run_case(run_scenario)

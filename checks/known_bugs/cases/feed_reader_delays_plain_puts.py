"""A reader that polls the feed must delay no write other than the split organization's membership writes.

The split organization sends bulk requests of one put and one membership of a group that is both allowed and denied. A proxy delays the links
to the nodes. It also sends bulk requests of one put alone. --control omits the reader.
"""
import json
import threading
import time

from delaying_proxy import DelayingProxy, start_thread
from local_cluster import Cluster, log_event, run_case, start_cluster

DELAY_SECONDS, REQUEST_INTERVAL_SECONDS, DURATION_SECONDS = 0.04, 0.0125, 30
MAX_LATENCY_SECONDS = 0.8
Samples = list[tuple[float, int]]


def send_lines(cluster: Cluster, lines: list[dict[str, object]], samples: Samples) -> None:
    start_time = time.monotonic()
    status, response = cluster.send_request("POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode())
    samples.append((time.monotonic() - start_time, max(item["status"] for item in response["items"]) if status == 200 else status))


def poll_feed(cluster: Cluster, stop_event: threading.Event) -> None:
    query = ""
    while not stop_event.wait(0.1):
        status, page = cluster.send_request("GET", f"/v1/changes{query}")
        if status == 200:
            query = f"?after={page['next']}"


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--partitions", "3", "--split-org", "acme=3", "--routers", "1") as cluster:
        proxy, stop_event = DelayingProxy(), threading.Event()
        for node in cluster.nodes:
            proxy.restart_node(node)
            assert cluster.wait_until_healthy()
        cluster.put_document("handbook", 1, "ticket", ["group:agents"])
        cluster.require_success("PUT", "/v1/orgs/acme/documents/salaries", {"version": 1, "body": "ticket", "acl": {"version": 1, "allow": ["everyone"], "deny": ["group:agents"]}})
        proxy.delay_seconds = DELAY_SECONDS
        time.sleep(2)
        if not is_control:
            start_thread(poll_feed, cluster, stop_event)
        samples: dict[str, Samples] = {"acme's bulk requests": [], "acme's removals from another group": [], "requests without a membership": []}
        bulk_samples, removal_samples, other_samples = samples.values()
        start_time = time.monotonic()
        for index in range(int(DURATION_SECONDS / REQUEST_INTERVAL_SECONDS)):
            time.sleep(max(0, start_time + index * REQUEST_INTERVAL_SECONDS - time.monotonic()))
            put = {"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "ticket"}
            member = {"op": "add_member", "org": "acme", "group": "agents", "principal": f"user:u{index}", "version": 1}
            start_thread(send_lines, cluster, [put, member], bulk_samples)
            if index % 8 == 0:
                start_thread(send_lines, cluster, [member | {"op": "remove_member", "group": "sales"}], removal_samples)
                start_thread(send_lines, cluster, [put | {"id": f"plain-{index}"}], other_samples)
        stop_event.set()
        for name, values in samples.items():
            latencies = sorted(latency for latency, _ in values)
            log_event(f"{name}: count={len(values)} failed={sum(status != 200 for _, status in values)} p50={latencies[len(latencies) // 2]:.2f} s max={latencies[-1]:.2f} s")
        return "delayed_count=0", f"delayed_count={sum(status != 200 or latency > MAX_LATENCY_SECONDS for latency, status in other_samples)}"


if __name__ == "__main__":
    run_case(run_scenario)

"""24 routers and six nodes share one core, and get more searches and edits than they can serve. All nodes pause for 5 s.
Every revocation that starts over a second after the pause must succeed.

--control has a twentieth of the load.
"""
import asyncio
import itertools
import random
import signal
import time

from local_cluster import Cluster, log_event, run_case
from open_loop_support import Load, Request, encode_json, summarize_outcomes
from search_load_support import DOCUMENT_COUNT, build_search, build_text, start_cluster_on_one_core

PAUSE_SECONDS, MEASUREMENT_SECONDS = 5, 4
VERSIONS = itertools.count(2)


def build_edit() -> Request:
    return "PUT", f"/v1/orgs/org{random.randrange(3000)}/documents/ticket", encode_json({"version": next(VERSIONS), "body": build_text()})


def build_revocation() -> Request:
    version = next(VERSIONS)
    return "PUT", f"/v1/orgs/acme/documents/t-{version % DOCUMENT_COUNT}/acl", encode_json({"version": version, "allow": ["user:ann"]})


async def count_failed_revocations(cluster: Cluster, load: Load, searches_per_second: int) -> int:
    streams = [asyncio.create_task(load.run_stream(*arguments)) for arguments in (
        ("search", searches_per_second, build_search), ("edit", searches_per_second / 3, build_edit), ("revocation", 20, build_revocation))]
    for signal_number, delay_seconds in (signal.SIGSTOP, 2), (signal.SIGCONT, PAUSE_SECONDS):
        await asyncio.sleep(delay_seconds)
        for node in cluster.nodes:
            node.send_signal(signal_number)
    start_time = time.monotonic() + 1
    await asyncio.sleep(1 + MEASUREMENT_SECONDS)
    streams.pop().cancel()
    await asyncio.gather(*load.tasks)
    outcomes = [outcome for outcome in load.outcomes if outcome.start_time > start_time]
    for kind in "search", "edit", "revocation":
        log_event(kind, summarize_outcomes([outcome for outcome in outcomes if outcome.kind == kind]))
    # The status 0 can be a failure of this generator.
    return sum(outcome.kind == "revocation" and outcome.status in (429, 503) for outcome in outcomes)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster_on_one_core(router_count=24, node_count=6, partition_count=12) as (cluster, load):
        return {"failed_revocation_count": 0}, {"failed_revocation_count": asyncio.run(count_failed_revocations(cluster, load, 30 if is_control else 600))}


if __name__ == "__main__":
    run_case(run_scenario)

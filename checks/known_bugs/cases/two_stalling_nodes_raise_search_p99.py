"""Two of a partition's three nodes stall for 20 to 100 ms at a time, and then run for half as long. Searches beside edits must keep a p99 of 150 ms.

With --control, only one node stalls.
"""
import asyncio
import itertools
import random
import signal

from local_cluster import Process, run_case
from open_loop_support import Load, Request, encode_json
from search_load_support import DOCUMENT_COUNT, MAX_P99_SECONDS, build_text, measure_p99, start_cluster_on_one_core

VERSIONS = itertools.count(2)


def build_edit() -> Request:
    return "PUT", f"/v1/orgs/acme/documents/t-{random.randrange(DOCUMENT_COUNT)}", encode_json({"version": next(VERSIONS), "body": build_text()})


async def stall_node(node: Process) -> None:
    while True:
        stall_seconds = random.uniform(0.02, 0.1)
        node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(stall_seconds)
        node.send_signal(signal.SIGCONT)
        await asyncio.sleep(stall_seconds / 2)


async def run_load(load: Load, stalling_nodes: list[Process]) -> float:
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(stall_node(node)) for node in stalling_nodes] + [group.create_task(load.run_stream("edit", 50, build_edit))]
        await asyncio.sleep(3)  # The router's probes find the stalling nodes.
        p99 = await measure_p99(load, "acme", 100, 7)
        for task in tasks:
            task.cancel()
    return p99


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster_on_one_core("--split-org", "acme=4") as (cluster, load):
        return {"meets_p99": True}, {"meets_p99": asyncio.run(run_load(load, cluster.nodes[:1 if is_control else 2])) <= MAX_P99_SECONDS}


if __name__ == "__main__":
    run_case(run_scenario)

"""A client's pool of 64 connections gets more searches than a cluster on one core serves. A revocation in that pool must take under a second.

The router admits that many searches, so the queue grows in the client. With --control, the revocation has its own connection.
"""
import asyncio
import time

from local_cluster import log_event, run_case
from open_loop_support import Load, Request, encode_json, summarize_outcomes
from search_load_support import build_search, start_cluster_on_one_core

POOL_SIZE, SEARCHES_PER_SECOND, FLOOD_SECONDS, TICKS_PER_SECOND = 64, 6000, 3, 20
REVOCATION = "PUT", "/v1/orgs/acme/documents/t-1/acl", encode_json({"version": 2, "allow": []})


async def measure_revocation(load: Load, shares_pool: bool) -> float:
    pool, searches = asyncio.Semaphore(POOL_SIZE), []

    async def send_in_pool(kind: str, request: Request) -> int:
        async with pool:
            return (await load.send_request(kind, request)).status

    for _ in range(FLOOD_SECONDS * TICKS_PER_SECOND):
        request = build_search()
        searches += [asyncio.create_task(send_in_pool("search", request)) for _ in range(SEARCHES_PER_SECOND // TICKS_PER_SECOND)]
        await asyncio.sleep(1 / TICKS_PER_SECOND)
    start_time = time.monotonic()
    revocation = asyncio.create_task(send_in_pool("revocation", REVOCATION) if shares_pool else load.send_request("revocation", REVOCATION))
    await asyncio.wait([revocation], timeout=3)
    duration = time.monotonic() - start_time
    log_event(f"is_answered={revocation.done()} after {duration:.2f} s; searches:", summarize_outcomes(load.list_outcomes(0, time.monotonic(), "search")))
    assert all(outcome.status == 200 for outcome in load.outcomes if outcome.kind == "revocation")
    return duration


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster_on_one_core() as (_, load):
        return {"is_within_a_second": True}, {"is_within_a_second": asyncio.run(measure_revocation(load, not is_control)) < 1}


if __name__ == "__main__":
    run_case(run_scenario)

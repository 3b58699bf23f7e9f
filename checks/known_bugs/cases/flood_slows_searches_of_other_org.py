"""While one organization floods a cluster on one core with searches, those of another must keep a p99 of 150 ms.

--control has no flood.
"""
import asyncio

from local_cluster import Cluster, run_case
from open_loop_support import Load
from search_load_support import MAX_P99_SECONDS, flood_searches, measure_p99, start_cluster_on_one_core

FLOOD_SECONDS, SETTLING_SECONDS = 9, 3


async def run_load(cluster: Cluster, load: Load, client_count: int) -> float:
    flood = asyncio.create_task(flood_searches(cluster, client_count, FLOOD_SECONDS))
    await asyncio.sleep(SETTLING_SECONDS)
    p99 = await measure_p99(load, "shop", 40, FLOOD_SECONDS - SETTLING_SECONDS)
    await flood
    return p99


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster_on_one_core() as (cluster, load):
        return {"meets_p99": True}, {"meets_p99": asyncio.run(run_load(cluster, load, 0 if is_control else 2000)) <= MAX_P99_SECONDS}


if __name__ == "__main__":
    run_case(run_scenario)

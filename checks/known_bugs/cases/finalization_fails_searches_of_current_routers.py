"""`upgrade finalize` must fail no search on a cluster without a fault.

Eighteen connections search through three routers, with a token that does not list the recency attribute. With --control, it lists that attribute.
"""
import collections
import os
import threading
import time

from local_cluster import ENGLISH_SCHEME, log_event, poll_until, run_case, start_cluster
from upgrade_support import upgrade_cluster

ROUTER_COUNT = 3


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", str(ROUTER_COUNT), "--partitions", "2", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        cluster.put_document("t-1", 1, "ticket")
        cluster.build_generation("g2", ENGLISH_SCHEME | {"scorer": {"type": "bm25", "recency": {"attribute": "updated"}}})
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        upgrade_cluster(cluster)
        claims = {"role": "search", "orgs": ["acme"], "user": "ann", "attributes": ["updated" if is_control else "status"]}
        token = cluster.require_success("POST", "/v1/tokens", claims)["token"]
        assert poll_until(lambda: all(cluster.summarize_search(token=token, router_index=index)[0] == 200 for index in range(ROUTER_COUNT)), 30)
        statuses, is_stopped = [], threading.Event()

        def send_searches(router_index: int) -> None:
            while not is_stopped.is_set():
                statuses.append(cluster.summarize_search(token=token, router_index=router_index)[0])

        threads = [threading.Thread(target=send_searches, args=(index % ROUTER_COUNT,)) for index in range(18)]
        for thread in threads:
            thread.start()
        time.sleep(1)
        exit_code = cluster.run_command("upgrade", "finalize")[0]
        time.sleep(1)
        is_stopped.set()
        for thread in threads:
            thread.join()
        assert exit_code == 0
        log_event(collections.Counter(statuses))
        return 0, statuses.count(503)


if __name__ == "__main__":
    run_case(run_scenario)

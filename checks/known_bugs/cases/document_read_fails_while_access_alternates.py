"""A read of a split organization's document is 503 if the document and its reader's access change during every round trip.

Each bulk request edits the documents, and removes the reader from their group and adds her again. With --control, that is another group.
"""
import collections
import itertools
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from delaying_proxy import DelayingProxy
from local_cluster import start_cluster

DOCUMENT_COUNT, WRITER_COUNT, DELAY_SECONDS = 6, 24, 0.05


def run_scenario(is_control: bool) -> int:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "2", "--split-org", "acme=2") as cluster:
        proxy, stop_event, versions = DelayingProxy(), threading.Event(), itertools.count(2, 2)
        proxy.restart_node(cluster.nodes[0])
        assert cluster.wait_until_healthy()
        cluster.require_success("PUT", "/v1/orgs/acme/groups/agents/members/user:ann?version=1")
        for index in range(DOCUMENT_COUNT):
            cluster.put_document(f"t{index}", 1, "ticket", ["group:agents"])
        proxy.delay_seconds = DELAY_SECONDS

        def write_changes(writer_index: int) -> None:
            membership = {"org": "acme", "group": "others" if is_control else "agents", "principal": "user:ann"}
            while not stop_event.wait(writer_index / 200):
                version = next(versions)
                cluster.write_bulk([{"op": "remove_member", "version": version, **membership}, {"op": "add_member", "version": version + 1, **membership},
                                    *({"op": "put", "org": "acme", "id": f"t{index}", "version": version} for index in range(DOCUMENT_COUNT))])

        with ThreadPoolExecutor(WRITER_COUNT + DOCUMENT_COUNT) as pool:
            writes = pool.map(write_changes, range(WRITER_COUNT))
            time.sleep(1)
            statuses = collections.Counter(pool.map(lambda index: cluster.send_request("GET", f"/v1/orgs/acme/documents/t{index}?user=ann")[0], range(DOCUMENT_COUNT)))
            stop_event.set()
            list(writes)
    print(f"expected: {DOCUMENT_COUNT} reads with 200; actual: {dict(statuses)}")
    assert set(statuses) <= {200, 503}
    return int(statuses[503] > 0)


if __name__ == "__main__":
    try:
        exit_code = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)

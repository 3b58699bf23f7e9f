"""One text is damaged on every replica, and a node then returns with an empty disk. It must get its replica, and answer searches.

--control leaves the text intact on one of the other nodes.
"""
import secrets
import shutil
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster
from unreadable_text_keeps_replica_lagging import flip_bit

# Enough for a bulk scan. unreadable_text_stops_searches_after_replacements has a smaller partition.
LOG_COUNT = 2000


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        damaged_word = secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {damaged_word}")
        cluster.put_document("other", 1, "printer")
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"log-{index}", "version": 1, "body": "filler " * 1000} for index in range(LOG_COUNT)])
        cluster.put_document("ticket", 1, "ticket", org="shop")
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)  # It flushes its store and its segments.
            node.start_process()
            assert cluster.wait_until_healthy()
        cluster.nodes[2].stop_process(signal.SIGTERM)
        for node in cluster.nodes[:1 if is_control else 2]:
            flip_bit(node.get_flag("--data-dir"), damaged_word.encode())
        shutil.rmtree(cluster.nodes[2].get_flag("--data-dir"))
        cluster.nodes[2].start_process()
        is_healthy = poll_until(lambda: "restored snapshot" in open(cluster.nodes[2].log_path).read(), 60) and cluster.wait_until_healthy(60)
        log_event(cluster.run_command("cluster")[1])
        cluster.nodes[1].stop_process(signal.SIGTERM)

        def put_and_find(org: str, document_id: str, word: str) -> bool:
            status, _ = cluster.send_request("PUT", f"/v1/orgs/{org}/documents/{document_id}", {"version": 2, "body": word})
            return status == 200 and all(cluster.summarize_search(word, org=org)[2:] == ("stale=False", [(document_id, 2)]) for _ in range(20))

        edits = [("shop", "ticket", "invoice"), ("acme", "other", "scanner"), ("acme", "old", "rewritten")]
        return (True, [True] * len(edits)), (is_healthy, [poll_until(lambda edit=edit: put_and_find(*edit), 20) for edit in edits])


if __name__ == "__main__":
    run_case(run_scenario)

"""Eight clients ask for the passages of a document with one token of 8 MB, and for a snippet behind it. The node must stay within 1 GiB.

The token repeats a ligature that folds to ten times its bytes. Requires user namespaces. With --control, the token has 80 KB.
"""
import collections
import concurrent.futures

from local_cluster import log_event, poll_until, run_case, start_cluster
from memory_limit_support import LimitedNode

CLIENT_COUNT, ROUND_COUNT = 8, 6


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        cluster.build_generation("g2", {"analyzer": {"tokenizer": "words", "filters": ["fold_unicode", "fold_accents", "split_identifiers"]}})
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        limited_node = LimitedNode(cluster.nodes[0])
        limited_node.start_process()
        assert cluster.wait_until_healthy()
        cluster.put_document("t", 1, "\ufdfa" * (27_000 if is_control else 2_700_000) + " ticket")

        def send_search(options: dict[str, object]) -> tuple[int, object]:
            status, response = cluster.send_request("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann", **options})
            return status, len(response["hits"]) if status == 200 else response["code"]

        assert poll_until(lambda: send_search({"snippets": False}) == (200, 1), 60)
        outcomes: collections.Counter[tuple[int, object]] = collections.Counter()
        for round_index in range(ROUND_COUNT):
            if not limited_node.killed_pids:
                outcomes.update(executor.map(send_search, [{"passages": 1, "snippets": False} if round_index % 2 else {}] * CLIENT_COUNT))
        log_event(f"peak_mib={limited_node.peak_mib} outcomes={dict(outcomes)}")
        assert limited_node.killed_pids or (200, 1) in outcomes, "no search was answered, so its memory was not measured"
        return {"killed_count": 0}, {"killed_count": len(limited_node.killed_pids)}


if __name__ == "__main__":
    run_case(run_scenario)

"""One token of 8 MB must be indexed within the 1 GiB of docs/sizing.md, also if a filter rewrites terms after `fold_unicode`.

The token repeats a ligature that folds to ten times its bytes. Requires user namespaces. With --control, `fold_unicode` is the last filter.
"""
from local_cluster import log_event, poll_until, run_case, start_cluster
from memory_limit_support import LimitedNode


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        filters = ["fold_accents", "fold_unicode"] if is_control else ["fold_unicode", "fold_accents", "split_identifiers"]
        cluster.build_generation("g2", {"analyzer": {"tokenizer": "words", "filters": filters}})
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        limited_node = LimitedNode(cluster.nodes[0])
        limited_node.start_process()
        assert cluster.wait_until_healthy()
        cluster.put_document("t", 1, "ticket " + "\ufdfa" * 2_700_000)
        assert poll_until(lambda: limited_node.killed_pids or cluster.summarize_search(timeout_seconds=1)[2:] == ("stale=False", [("t", 1)]), 60)
        log_event(f"peak_mib={limited_node.peak_mib}")
        return 0, len(limited_node.killed_pids)


if __name__ == "__main__":
    run_case(run_scenario)

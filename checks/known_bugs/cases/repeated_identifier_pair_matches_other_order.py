"""Under identifier_parts, `getUserNameId` must not find `getUserNameByUserNameId`, which has every three adjacent parts of it.

With --control, the query is `getUserNameKey`.
"""
import sys
import traceback

from local_cluster import poll_until, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    query = "getUserNameKey" if is_control else "getUserNameId"
    with start_cluster(*FLAGS) as cluster:
        cluster.put_document("same", 1, f"ticket {query}")
        cluster.put_document("other", 1, "ticket getUserNameByUserNameId")
        cluster.build_generation("g2", {"analyzer": {"tokenizer": "words", "filters": ["identifier_parts", "lowercase"]}})
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        assert poll_until(lambda: cluster.summarize_search() == (200, "g2", "stale=False", [("other", 1), ("same", 1)]), 30)
        summary = cluster.summarize_search(query)
        assert ("same", 1) in summary[3], summary
        return "hits=[('same', 1)]", f"hits={summary[3]}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

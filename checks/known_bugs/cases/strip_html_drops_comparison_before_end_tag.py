"""strip_html must keep the prose between `a<b` and a later `>`, although an unrelated `</b>` follows.

With --control, the later element is `<i>`.
"""
import sys
import traceback

from local_cluster import poll_until, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    element = "i" if is_control else "b"
    with start_cluster(*FLAGS) as cluster:
        cluster.put_document("t-1", 1, f"It fails if a<b and mode='refund' > limit. This is <{element}>urgent</{element}>.")
        cluster.build_generation("g2", {"analyzer": {"tokenizer": "words", "filters": ["lowercase"], "strip_html": True}})
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        expected_summary = (200, "g2", "stale=False", [("t-1", 1)])
        assert poll_until(lambda: cluster.summarize_search("urgent") == expected_summary, 30)
        summary = cluster.summarize_search("refund")
        assert summary[:3] == expected_summary[:3], summary
        return f"hits={expected_summary[3]}", f"hits={summary[3]}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

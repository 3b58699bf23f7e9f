"""strip_html must not index a tag of one letter that follows a word, and has an unknown attribute without a value.

--control quotes the value of `rel`.
"""
import sys
import traceback

from local_cluster import start_cluster

SCHEME = {"analyzer": {"tokenizer": "unicode", "filters": ["lowercase"], "strip_html": True}}


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        rel = '"noopener noreferrer"' if is_control else "noopener noreferrer"
        cluster.put_document("t-1", 1, f"See <a href=/vpn rel={rel}>Billing</a>")
        cluster.build_generation("html", SCHEME)
        responses = [cluster.require_success("POST", "/v1/orgs/acme/search", {"query": query, "user": "ann", "generation": "html"}) for query in ("billing", "noreferrer")]
        assert responses[0]["hits"] and not responses[1]["stale"], responses
        return "hit_count=0", f"hit_count={len(responses[1]['hits'])}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)

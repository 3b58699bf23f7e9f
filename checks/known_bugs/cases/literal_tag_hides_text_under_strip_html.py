"""Under `strip_html`, a document without a `content_type` must be found by a word that follows a literal `<p`.

With --control, the document declares `text/plain`.
"""
from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import poll_until, run_case, start_cluster

BODY = "<p>ticket: load <p holds > 0</p>"
SCHEME = {"analyzer": {"tokenizer": "unicode", "filters": ["lowercase"], "strip_html": True}}


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        cluster.build_generation("g2", SCHEME)
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        fields = {"acl": {"version": 1, "allow": ["everyone"]}} | ({"content_type": "text/plain"} if is_control else {})
        cluster.require_success("PUT", "/v1/orgs/acme/documents/t-1", {"version": 1, "body": BODY} | fields)
        expected = (200, "g2", "stale=False", [("t-1", 1)])
        assert poll_until(lambda: cluster.summarize_search("ticket") == expected, 30)
        return expected, cluster.summarize_search("holds")


if __name__ == "__main__":
    run_case(run_scenario)

"""Passages of two long documents of English words must be returned. The first one leaves a pooled analyzer in a state that panics on the second.

With --control, the first document is short enough for one section.
"""
import collections
import pathlib
import random

from local_cluster import log_event, run_case, start_cluster

INFLECTED_WORDS = "printers stopped working after updates users reported failing jobs tickets opened".split()
PLAIN_WORDS = "the printer is down and we can not print from this desk".split()
SEARCH_COUNT = 5


def generate_body(generator: random.Random, words: list[str], word_count: int) -> str:
    return "report\n\n" + "\n\n".join(" ".join(generator.choices(words, k=50)) for _ in range(word_count // 50))


def run_scenario(is_control: bool) -> tuple[object, object]:
    generator = random.Random(1)
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "english", "--cutover")[0] == 0
        cluster.put_document("first", 1, generate_body(generator, INFLECTED_WORDS, 20_000 if is_control else 40_000))
        cluster.put_document("second", 1, generate_body(generator, PLAIN_WORDS, 60_000))
        assert len(cluster.summarize_search("report")[-1]) == 2
        request = {"query": "report", "user": "ann", "passages": 1}
        responses = [cluster.send_request("POST", "/v1/orgs/acme/search", request) for _ in range(SEARCH_COUNT)]
        log_event(collections.Counter((status, response.get("detail")) for status, response in responses))
        panic_count = sum(pathlib.Path(node.log_path).read_text().count("RPC handler panicked") for node in cluster.nodes)
        return ([200] * SEARCH_COUNT, "panic_count=0"), ([status for status, _ in responses], f"panic_count={panic_count}")


if __name__ == "__main__":
    run_case(run_scenario)

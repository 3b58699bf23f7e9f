"""A split must not stop the searches of the active generation, whatever a paused generation has left unindexed.

g2 has a slow scheme for all organizations, and is paused. The active g3 is g1, with that scheme as an override for `shop`, so it
shares the index of g2. `acme` then gets 20 MB of text, and is split. --control builds g3 in full, so that it shares no index.
--nodes N sets the number of nodes (default 1).
"""
import random
import sys
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

STEMMERS = [f"stem_{language}" for language in "english german french spanish italian portuguese dutch swedish finnish turkish".split()]
SLOW_SCHEME = {"analyzer": {"tokenizer": "words", "filters": ["identifier_parts", "fold_unicode", "keep_unstemmed", *STEMMERS]}}
SYLLABLES = [(consonant + vowel).title() for consonant in "bdfgklmnprstvz" for vowel in "aeiou"]
MAX_SEARCH_SECONDS = 5


def generate_log(generator: random.Random, byte_count: int) -> str:
    return " ".join("".join(generator.choices(SYLLABLES, k=8)) for _ in range(byte_count // 17))


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    node_count = sys.argv[sys.argv.index("--nodes") + 1] if "--nodes" in sys.argv else "1"
    with start_cluster("--nodes", node_count, "--routers", "1", "--partitions", "1") as cluster:
        for org in ("acme", "shop"):
            cluster.put_document("t-1", 1, "ticket", org=org)
        cluster.build_generation("g2", SLOW_SCHEME)
        scheme = cluster.require_success("GET", "/v1/generations/g1")["scheme"] | {"overrides": [{"orgs": ["shop"]} | SLOW_SCHEME]}
        cluster.require_success("POST", "/v1/generations", {"name": "g3", "scheme": scheme, "full": is_control})
        assert poll_until(lambda: cluster.require_success("GET", "/v1/generations/g3")["state"] == "ready", 30)
        cluster.require_success("POST", "/v1/generations/g2/pause")
        assert cluster.run_command("generation", "cutover", "g3")[0] == 0

        generator = random.Random(1)
        for batch_index in range(20):
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"log-{batch_index}-{index}", "version": 1, "body": generate_log(generator, 10_000)}
                                for index in range(100)])
        time.sleep(14)
        # A loaded machine needs longer for the edits. If the pause holds them, the split follows the timeout.
        poll_until(lambda: is_control or cluster.require_success("GET", "/v1/generations/g2")["lag_seconds"] == 0, 45)
        expected_answer = (200, "g3", "stale=False", [("t-1", 1)])
        assert cluster.summarize_search(org="shop") == expected_answer
        exit_code, output = cluster.run_command("org", "split", "acme", "--partitions", "4")
        assert exit_code == 0, output

        failures, split_time = [], time.monotonic()
        for _ in range(8):
            start_time = time.monotonic()
            answer = cluster.summarize_search(org="shop")
            seconds = time.monotonic() - start_time
            if answer[0] != 200 or seconds > MAX_SEARCH_SECONDS:
                failures.append(f"{answer} after {seconds:.1f} s")
                log_event(f"search of shop, {time.monotonic() - split_time:.1f} s after the split:", failures[-1])
            time.sleep(0.2)
        return [], failures


if __name__ == "__main__":
    run_case(run_scenario)

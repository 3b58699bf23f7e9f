"""On a cluster whose three nodes share one core, a ticket with 8 MB of short identifiers must be searchable within 5 s of its acknowledgment, under the preset `technical`.

The time depends on the speed of a core. With --control, the ticket has 80 KB.
"""
import os
import random
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

VISIBILITY_SECONDS = 5
TEXT_BYTES = 8_000_000


def run_scenario(is_control: bool) -> tuple[object, object]:
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    generator = random.Random(1)
    parts = ["".join(generator.choice("abcdefghijklmnopqrstuvwxyz") + generator.choice("0123456789") for _ in range(2))
             for _ in range(TEXT_BYTES // (500 if is_control else 5))]
    text = " ".join("-".join(parts[index:index + 4]) for index in range(0, len(parts), 4))
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.put_document("log", 1, f"ticket {text}")
        acknowledgment_time = time.monotonic()
        log_event("acknowledged")
        time.sleep(VISIBILITY_SECONDS)
        actual = cluster.summarize_search()
        assert actual[0] == 200, actual
        assert poll_until(lambda: cluster.summarize_search()[-1] == [("log", 1)], 120)
        log_event(f"visible_after_seconds={time.monotonic() - acknowledgment_time:.1f}")
        return [("log", 1)], actual[-1]


if __name__ == "__main__":
    run_case(run_scenario)

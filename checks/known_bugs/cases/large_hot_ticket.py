"""A ticket of 7 MB is edited more often than it can be indexed. Some answer must show it every 5 s.

With --control, it has 30 KB.
"""
import concurrent.futures
import itertools
import os
import sys
import time
import traceback

from local_cluster import Cluster, start_cluster

DURATION_SECONDS, MAX_VISIBILITY_SECONDS = 20, 5


def edit_ticket(cluster: Cluster, body: str) -> list[tuple[int, float]]:
    """Return the version and the acknowledgment time of each edit."""
    edits, deadline = [], time.monotonic() + DURATION_SECONDS
    for version in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(2)):
        cluster.require_success("PUT", "/v1/orgs/acme/documents/incident", {"version": version, "body": f"{body} {version}"})
        edits.append((version, time.monotonic()))
    return edits


def run_scenario(is_control: bool) -> float:
    os.environ.setdefault("GOMAXPROCS", "4")
    body = "ticket " + " ".join(f"req-{index * 2654435761 % 2**32:08x}" for index in range(2300 if is_control else 540_000))
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.put_document("incident", 1, "ticket")
        editor, answers, shown_version = executor.submit(edit_ticket, cluster, body), [], 1
        while not editor.done():
            start_time = time.monotonic()
            hits = cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann", "snippets": False})["hits"]
            shown_version = hits[0]["version"] if hits else shown_version
            answers.append((start_time, shown_version))
            time.sleep(0.5)
    return max((start_time - edit_time for start_time, shown_version in answers for version, edit_time in editor.result() if version > shown_version), default=0)


if __name__ == "__main__":
    try:
        delay_seconds = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"longest time in which no answer showed an edit: expected at most {MAX_VISIBILITY_SECONDS} s, actual {max(delay_seconds, 0):.1f} s")
    sys.exit(int(delay_seconds > MAX_VISIBILITY_SECONDS))

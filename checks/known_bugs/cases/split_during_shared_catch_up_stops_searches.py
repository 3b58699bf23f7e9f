"""A split must not stop the searches of the active generation while an index that it shares catches up for another organization.

g2 has a slow scheme, and is paused while `acme` gets 30 MB of text. g3 has that scheme only for `shop`, so it shares and resumes the index of g2.
`acme` is split right after the cutover to g3. --control omits the split.
"""
import random
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from split_beside_paused_generation_stops_searches import MAX_SEARCH_SECONDS, SLOW_SCHEME, generate_log


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for org in ("acme", "shop"):
            cluster.put_document("t-1", 1, "ticket", org=org)
        cluster.build_generation("g2", SLOW_SCHEME)
        scheme = cluster.require_success("GET", "/v1/generations/g1")["scheme"] | {"overrides": [{"orgs": ["shop"]} | SLOW_SCHEME]}
        cluster.require_success("POST", "/v1/generations", {"name": "g3", "scheme": scheme, "paused": True})
        cluster.require_success("POST", "/v1/generations/g2/pause")
        generator = random.Random(1)
        for batch_index in range(30):
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"log-{batch_index}-{index}", "version": 1, "body": generate_log(generator, 10_000)}
                                for index in range(100)])
        cluster.require_success("POST", "/v1/generations/g3/resume")
        assert poll_until(lambda: cluster.require_success("GET", "/v1/generations/g3")["state"] == "ready", 60)
        log_event("ready")
        assert cluster.run_command("generation", "cutover", "g3")[0] == 0
        log_event("lag of g2:", cluster.require_success("GET", "/v1/generations/g2")["lag_seconds"])
        if not is_control:
            exit_code, output = cluster.run_command("org", "split", "acme", "--partitions", "4")
            assert exit_code == 0, output
        log_event("split")
        failures = []
        for version in range(2, 8):
            start_time = time.monotonic()
            cluster.put_document("t-1", version, f"ticket {version}", org="shop")
            is_current = poll_until(lambda version=version: cluster.summarize_search(org="shop") == (200, "g3", "stale=False", [("t-1", version)]), MAX_SEARCH_SECONDS)
            log_event(f"version {version} after {time.monotonic() - start_time:.1f} s")
            if not is_current or time.monotonic() - start_time > MAX_SEARCH_SECONDS:
                failures.append(f"version {version}")
        return [], failures


if __name__ == "__main__":
    run_case(run_scenario)

"""The explanation of a query with 2,000 prefixes must not run into the timeout on a ticket with 2 MB of Base64, whose search takes milliseconds.

--control has the same words without the asterisks.
"""
import base64
import random
import string
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

PREFIX_COUNT = 2000


def run_scenario(is_control: bool) -> tuple[object, object]:
    generator = random.Random(1)
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.put_document("mail", 1, "ticket\n\n" + base64.encodebytes(generator.randbytes(1_500_000)).decode())
        assert poll_until(lambda: cluster.summarize_search()[2:] == ("stale=False", [("mail", 1)]), 60)
        words = ["".join(generator.choices(string.ascii_lowercase, k=5)) + ("" if is_control else "*") for _ in range(PREFIX_COUNT)]
        request = {"query": " ".join(["ticket", *words]), "operator": "or", "user": "ann"}
        score = cluster.require_success("POST", "/v1/orgs/acme/search", request | {"snippets": False})["hits"][0]["score"]
        start_time = time.monotonic()
        status, response = cluster.send_request("POST", "/v1/orgs/acme/documents/mail/explain", request)
        log_event(f"explain_seconds={time.monotonic() - start_time:.2f}")
        return (200, score), (status, response.get("score"))


if __name__ == "__main__":
    run_case(run_scenario)

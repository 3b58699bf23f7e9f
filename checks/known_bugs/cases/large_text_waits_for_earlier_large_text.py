"""While a text of 8 MB is indexed, its organization gets a second one. That must be searchable within 5 s of its acknowledgment.

The time depends on the speed of a core. With --control, the second text has 200 KB.
"""
import concurrent.futures
import random
import time

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, poll_until, run_case, start_cluster

VISIBILITY_SECONDS = 5


def build_identifiers(seed: int, byte_count: int) -> str:
    generator = random.Random(seed)
    pairs = generator.choices([letter + digit for letter in "abcdefghijklmnopqrstuvwxyz" for digit in "0123456789"], k=byte_count // 20 * 8)
    parts = [first + second for first, second in zip(pairs[::2], pairs[1::2])]
    return " ".join("-".join(parts[index:index + 4]) for index in range(0, len(parts), 4))


def run_scenario(is_control: bool) -> tuple[object, object]:
    first_text, second_text = build_identifiers(1, 8_000_000), "printer " + build_identifiers(2, 200_000 if is_control else 8_000_000)
    with concurrent.futures.ThreadPoolExecutor() as executor, start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        executor.submit(cluster.send_request, "PUT", "/v1/orgs/acme/documents/first", {"version": 1, "body": first_text, "acl": {"version": 1, "allow": ["everyone"]}})
        assert poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/first/acl")[0] == 200, 10)
        status, response = cluster.send_request("PUT", "/v1/orgs/acme/documents/second", {"version": 1, "body": second_text, "acl": {"version": 1, "allow": ["everyone"]}})
        assert status == 200, response
        log_event("acknowledged")
        time.sleep(VISIBILITY_SECONDS)
        return ["second"], [hit["id"] for hit in cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "printer", "user": "ann", "snippets": False})["hits"]]


if __name__ == "__main__":
    run_case(run_scenario)

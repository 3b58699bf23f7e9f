"""A valid query of 16 KiB that repeats a few prefixes in nested groups must get its answer on 100,000 documents.

--control has each group once.
"""
import random
import string

from local_cluster import run_case, start_cluster

DOCUMENT_COUNT = 100_000


def run_scenario(is_control: bool) -> tuple[object, object]:
    generator = random.Random(1)
    words = ["".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 9))) for _ in range(50_000)]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for first in range(0, DOCUMENT_COUNT, 5000):
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{number}", "version": 1, "body": " ".join(generator.choices(words, k=65)),
                                 "acl": {"version": 1, "allow": ["everyone"]}} for number in range(first, first + 5000)])
        while cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "*", "user": "ann"})["stale"]:
            pass
        query = "".join(f"({letter}* OR -{letter}*)" for letter in string.ascii_lowercase) * (1 if is_control else 57)
        status, response = cluster.send_request("POST", "/v1/orgs/acme/search", {"query": query, "user": "ann", "total": True})
        return (200, DOCUMENT_COUNT), (status, response.get("total"))


if __name__ == "__main__":
    run_case(run_scenario)

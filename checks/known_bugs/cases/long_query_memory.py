"""One query of 16 KiB must take under 100 MB of a node's memory. With --control, the query has 256 bytes."""
import itertools
import os
import random
import re
import signal
import statistics
import string
import sys
import traceback

from local_cluster import start_cluster

PARTITION_COUNT, BATCH_COUNT, BATCH_DOCUMENT_COUNT, MAX_MEGABYTES, SAMPLE_COUNT = 32, 12, 320, 100, 5


def read_anonymous_megabytes(pid: int) -> int:
    with open(f"/proc/{pid}/status") as status_file:
        return int(re.findall(r"RssAnon:\s*(\d+)", status_file.read())[0]) * 1024 // 10**6


def run_scenario(is_control: bool) -> int:
    os.environ["GOMAXPROCS"] = "32"
    generator = random.Random(1)
    words = ["".join(letters) for length in (2, 3) for letters in itertools.product(string.ascii_lowercase + string.digits, repeat=length)][:4400]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", str(PARTITION_COUNT), "--split-org", f"acme={PARTITION_COUNT}") as cluster:
        for batch in range(BATCH_COUNT):
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{batch}-{index}", "version": 1, "body": " ".join(generator.choices(words, k=2000)),
                                 "acl": {"version": 1, "allow": ["everyone"]}} for index in range(BATCH_DOCUMENT_COUNT)])
        node, samples = cluster.nodes[0], []
        for _ in range(SAMPLE_COUNT):
            node.stop_process(signal.SIGTERM)
            node.start_process()
            cluster.require_success("POST", "/v1/orgs/acme/search", {"query": words[0], "user": "ann"})
            initial_megabytes = read_anonymous_megabytes(node.child.pid)
            cluster.require_success("POST", "/v1/orgs/acme/search", {"query": " ".join(words[:85 if is_control else None]), "user": "ann"})
            samples.append(read_anonymous_megabytes(node.child.pid) - initial_megabytes)
    added_megabytes = statistics.median(samples)  # The time of a garbage collection changes a sample by up to 40 MB.
    print(f"expected: under {MAX_MEGABYTES} MB; actual: {added_megabytes} MB, the median of {samples}")
    return int(added_megabytes >= MAX_MEGABYTES)


if __name__ == "__main__":
    try:
        exit_code = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)

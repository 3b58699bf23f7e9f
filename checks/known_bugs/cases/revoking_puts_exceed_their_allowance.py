"""Under a flood of bulk puts, a put whose ACL revokes access is refused if 1 MiB of such puts precede it in its request.

With --control, requests alternate between a short preceding put and the revocation as a set_acl line after the long one. Both must apply.
"""
import asyncio
import collections
import concurrent.futures
import json
import os
import sys
import time
import traceback

from flood import run_clients, start_confined_cluster


def encode_lines(lines: list[dict[str, object]]) -> bytes:
    return "\n".join(json.dumps({"org": "acme", **line}) for line in lines).encode()


def run_scenario(is_control: bool) -> int:
    flood_body = encode_lines([{"op": "put", "id": f"d{index}", "version": 1, "body": os.urandom(2000).hex(" ", 3)} for index in range(200)])
    with start_confined_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        for document_id in "t1", "t2":
            cluster.put_document(document_id, 1, "ticket")
        flood = executor.submit(asyncio.run, run_clients(cluster, 600, 10, lambda version: (
            "POST", "/v1/bulk", flood_body.replace(b'"version": 1', b'"version": %d' % version))))
        statuses: collections.Counter[int] = collections.Counter()
        while not flood.done():
            version = statuses.total() + 2
            acl = {"version": version, "allow": [f"user:u{version}"]}
            put = {"op": "put", "version": version, "acl": acl}
            lines = [{**put, "id": "t2", "body": "ticket " * (1 if is_control and version % 2 else 160_000)}, {**put, "id": "t1"}]
            if is_control and not version % 2:
                lines[1:] = [{"op": "put", "id": "t1", "version": version, "body": "ticket"}, {"op": "set_acl", "id": "t1", **acl}]
            status, response = cluster.send_request("POST", "/v1/bulk", encode_lines(lines))
            statuses[response["items"][-1]["status"] if status == 200 else status] += 1
            time.sleep(0.1)
        assert flood.result().get(429), flood.result()
        print(f"expected: no revocation is 429; actual: revocations {dict(statuses)}, flood {flood.result()}")
        return int(statuses[429] > 0)


if __name__ == "__main__":
    try:
        exit_code = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)

#!/usr/bin/env python3
"""The feed is not in position order across pages, so a reader that tracks its highest applied position loses revocations.

The reader passes `next` as `after`, and skips a change whose position is not above the highest that it has applied.
With --after-position, it skips nothing, and passes the position of its last change as `after`.
With --control, it reads only after all writes are acknowledged.
"""
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor

from local_cluster import start_cluster

DOCUMENT_COUNT, ORG_COUNT, WRITER_COUNT = 2000, 20, 8


def main() -> int:
    is_control, uses_position = "--control" in sys.argv, "--after-position" in sys.argv
    with start_cluster("--partitions", "4") as cluster:
        documents = [(f"org{index % ORG_COUNT}", f"d{index}") for index in range(DOCUMENT_COUNT)]
        cluster.write_bulk([{"op": "put", "org": org, "id": document_id, "version": 1, "body": "ticket", "acl": {"version": 1, "allow": ["everyone"]}}
                            for org, document_id in documents])
        after, max_position, seen_positions, revoked_documents, repeat_count, late_count = "", "", set(), set(), 0, 0
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            writes = [pool.submit(cluster.require_success, "PUT", f"/v1/orgs/{org}/documents/{document_id}/acl", {"version": 2, "allow": []})
                      for org, document_id in documents]
            if is_control:
                pool.shutdown()
            while True:
                has_finished = all(write.done() and write.result() for write in writes)
                page = cluster.require_success("GET", f"/v1/changes?after={after}")
                for change in page["changes"]:
                    position = change["position"]
                    repeat_count += position in seen_positions
                    late_count += position not in seen_positions and position < max_position
                    if change["op"] == "set_acl" and (uses_position or position > max_position):
                        revoked_documents.add(change["id"])
                    max_position = max(max_position, position)
                    seen_positions.add(position)
                after = max_position if uses_position else page["next"]
                if has_finished and page["caught_up"]:
                    break
        lost_count = DOCUMENT_COUNT - len(revoked_documents)
        print(f"expected: 0 lost revocations of {DOCUMENT_COUNT}; actual: {lost_count} ({repeat_count} repeated positions, {late_count} new ones out of order)")
        return int(lost_count + repeat_count + late_count > 0)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)

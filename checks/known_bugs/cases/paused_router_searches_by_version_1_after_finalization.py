"""After `genswitch upgrade finalize` has succeeded, no router may return scores that depend on an attribute which the token does not list.

The second router is paused during the finalization, and gets the searches before it resumes. --control resumes it a second earlier.
"""
import datetime
import http.client
import json
import os
import signal
import time

from local_cluster import ENGLISH_SCHEME, log_event, poll_until, run_case, start_cluster
from upgrade_support import upgrade_cluster

CONNECTION_COUNT = 16


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "2", "--partitions", "1", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        for document_id, attributes in ("escalated", {"escalated_at": datetime.datetime.now(datetime.UTC).isoformat()}), ("ordinary", {}):
            cluster.require_success("PUT", f"/v1/orgs/acme/documents/{document_id}", {
                "version": 1, "body": "printer jam", "attributes": {"status": "open"} | attributes, "acl": {"version": 1, "allow": ["everyone"]}})
        cluster.build_generation("g2", ENGLISH_SCHEME | {"scorer": {"type": "bm25", "recency": {"attribute": "escalated_at"}}})
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        token = cluster.require_success("POST", "/v1/tokens", {"role": "search", "orgs": ["acme"], "user": "ann", "attributes": ["status"]})["token"]
        router = cluster.routers[1]
        connections = [http.client.HTTPConnection(router.get_flag("--listen"), timeout=30) for _ in range(CONNECTION_COUNT)]

        def send_searches() -> None:
            for connection in connections:
                connection.request("POST", "/v1/orgs/acme/search", json.dumps({"query": "printer"}), {"Authorization": f"Bearer {token}"})

        def count_revealing_answers() -> int:
            responses = [connection.getresponse() for connection in connections]
            assert {response.status for response in responses} <= {200, 429, 503}
            return sum(len({hit["score"] for hit in json.load(response).get("hits", [])}) > 1 for response in responses)

        assert poll_until(lambda: cluster.summarize_search("printer", token=token, router_index=1)[:2] == (200, "g2"), 30)
        send_searches()
        assert count_revealing_answers() > 0
        router.send_signal(signal.SIGSTOP)
        time.sleep(2.2)  # Its poll for a newer cluster map ends after 2 s.
        assert cluster.run_command("upgrade", "finalize", "--url", "http://" + cluster.routers[0].get_flag("--listen"), "--token", cluster.token)[0] == 0
        if is_control:
            router.send_signal(signal.SIGCONT)
            time.sleep(1)
        send_searches()
        router.send_signal(signal.SIGCONT)
        log_event("revealing answers:", revealing_count := count_revealing_answers())
        assert poll_until(lambda: cluster.summarize_search("printer", token=token, router_index=1)[0] == 200, 30)
        return 0, revealing_count


if __name__ == "__main__":
    run_case(run_scenario)

"""After `genswitch upgrade finalize` has succeeded, a request that starts later must get the rules of cluster version 2 on every router.

The second router is paused during the finalization. A set_acl that repeats the lists of t-17 and awaits its redaction is sent to it
afterward. --control resumes the router a second before that request.
"""
import http.client
import json
import os
import signal
import time

from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster

CONNECTION_COUNT = 8


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster("--nodes", "3", "--routers", "2", "--partitions", "1", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        router, headers, connections = cluster.routers[1], {"Authorization": f"Bearer {cluster.token}"}, {}
        for document_id in (f"t-{index}" for index in range(CONNECTION_COUNT)):
            cluster.put_document(document_id, 7, "ticket password")
            cluster.require_success("GET", f"/v1/orgs/acme/documents/{document_id}", router_index=1)
            connections[document_id] = http.client.HTTPConnection(router.get_flag("--listen"), timeout=30)
            connections[document_id].request("GET", "/healthz")
            connections[document_id].getresponse().read()

        router.send_signal(signal.SIGSTOP)
        time.sleep(2.5)  # Its poll for a newer cluster map ends after 2 s.
        exit_code, output = cluster.run_command("upgrade", "finalize", "--url", "http://" + cluster.routers[0].get_flag("--listen"), "--token", cluster.token)
        log_event("finalize:", exit_code, output)
        assert exit_code == 0
        if is_control:
            router.send_signal(signal.SIGCONT)
            time.sleep(1)
        for document_id, connection in connections.items():
            connection.request("PUT", f"/v1/orgs/acme/documents/{document_id}/acl", json.dumps({"version": 8, "allow": ["everyone"], "awaited_version": 8}), headers)
        router.send_signal(signal.SIGCONT)

        acknowledged_ids = [document_id for document_id, connection in connections.items() if connection.getresponse().status == 200]
        log_event("acknowledged:", acknowledged_ids)
        assert acknowledged_ids
        time.sleep(1)
        return [], [document_id for document_id in acknowledged_ids if cluster.send_request("GET", f"/v1/orgs/acme/documents/{document_id}?user=eve")[0] == 200]


if __name__ == "__main__":
    run_case(run_scenario)

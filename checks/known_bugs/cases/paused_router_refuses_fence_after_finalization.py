"""After `genswitch upgrade finalize` has succeeded, no router may refuse `add_fence` with the advice to finalize.

The second router is paused during the finalization, and gets the requests before it resumes. --control resumes it a second earlier.
"""
import http.client
import json
import os
import signal
import time

from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster

CONNECTION_COUNT = 8


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "2", "--partitions", "1", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        router, connections = cluster.routers[1], {}
        for document_id in (f"t-{index}" for index in range(CONNECTION_COUNT)):
            cluster.put_document(document_id, 7, "ticket")
            cluster.require_success("GET", f"/v1/orgs/acme/documents/{document_id}", router_index=1)
            connections[document_id] = http.client.HTTPConnection(router.get_flag("--listen"), timeout=30)
            connections[document_id].request("GET", "/healthz")
            connections[document_id].getresponse().read()
        router.send_signal(signal.SIGSTOP)
        time.sleep(2.5)  # Its poll for a newer cluster map ends after 2 s.
        assert cluster.run_command("upgrade", "finalize", "--url", "http://" + cluster.routers[0].get_flag("--listen"), "--token", cluster.token)[0] == 0
        if is_control:
            router.send_signal(signal.SIGCONT)
            time.sleep(1)
        for document_id, connection in connections.items():
            body = {"register": "content", "id": document_id, "stuck_version": 9999, "min_stuck_version": 9999, "if_epoch": 0, "add_fence": True}
            connection.request("POST", "/v1/orgs/acme/repairs", json.dumps(body), {"Authorization": f"Bearer {cluster.token}"})
        router.send_signal(signal.SIGCONT)
        codes = [json.load(connection.getresponse()).get("code") for connection in connections.values()]
        log_event(codes)
        assert set(codes) <= {None, "upgrade_blocked", "unavailable", "overloaded"}
        return {"refusal_count": 0}, {"refusal_count": codes.count("upgrade_blocked")}


if __name__ == "__main__":
    run_case(run_scenario)

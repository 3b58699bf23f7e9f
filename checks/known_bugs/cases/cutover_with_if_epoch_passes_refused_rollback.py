"""At cluster version 2, a rollback that answers "any pending cutover to it is canceled" must also cancel a cutover that has only if_epoch.

The cutover waits in a paused router while the rollback runs through the other one. --control sends it with Genswitch-Sequence instead.
"""
import http.client
import json
import signal
import time

from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "2", "--partitions", "1") as cluster:
        cluster.put_document("t-17", 1, "ticket")
        cluster.build_generation("g2")
        router, headers = cluster.routers[1], {"Authorization": f"Bearer {cluster.token}"}
        connection = http.client.HTTPConnection(router.get_flag("--listen"), timeout=30)
        connection.request("GET", "/v1/route", headers=headers)
        response = connection.getresponse()
        body = {"if_epoch": json.loads(response.read())["epoch"]}
        if is_control:
            headers["Genswitch-Sequence"] = response.headers["Genswitch-Sequence"]

        router.send_signal(signal.SIGSTOP)
        time.sleep(1)  # The threads of the router stop only once one of them has run.
        connection.request("POST", "/v1/generations/g2/cutover", json.dumps(body), headers)
        status, refusal = cluster.send_request("POST", "/v1/rollback", {"from": "g2"})
        log_event("rollback:", status, refusal)
        assert status == 409 and "any pending cutover to it is canceled" in refusal["detail"]
        router.send_signal(signal.SIGCONT)

        response = connection.getresponse()
        log_event("cutover:", response.status, response.read())
        return "g1", cluster.require_success("GET", "/v1/route")["active"]


if __name__ == "__main__":
    run_case(run_scenario)

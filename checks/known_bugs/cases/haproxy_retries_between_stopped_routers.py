"""Two of three routers are killed. Behind deploy/haproxy/haproxy.cfg, the third must get the revocations whose connections they refuse.

The third router has a running upload, so it has the most connections. With --control, only one router is killed.
"""
import contextlib
import http.client
import os
import socket
import subprocess
import time

from local_cluster import poll_until, run_case, start_cluster

REVOCATION_COUNT = 10


def send_request(address: str, token: str, method: str, path: str) -> int:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        try:
            connection.request(method, path, headers={"Authorization": f"Bearer {token}"})
            return connection.getresponse().status
        except OSError:
            return 0


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "3") as cluster, contextlib.ExitStack() as stack:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        variables = {f"ROUTER{index + 1}_ADDRESS": router.get_flag("--listen") for index, router in enumerate(cluster.routers)}
        proxy = subprocess.Popen(["haproxy", "-f", f"{os.environ['GENSWITCH_SOURCE']}/deploy/haproxy/haproxy.cfg"],
                                 env=os.environ | variables | {"LISTEN_ADDRESS": address}, stderr=subprocess.DEVNULL)
        stack.callback(proxy.wait)
        stack.callback(proxy.kill)
        assert poll_until(lambda: send_request(address, cluster.token, "GET", "/readyz") == 200, 30)
        time.sleep(2)
        # leastconn gives each router one of these incomplete uploads.
        for index in range(3):
            upload = stack.enter_context(contextlib.closing(http.client.HTTPConnection(address)))
            upload.request("PUT", f"/v1/orgs/acme/documents/t-{index}", b"{", {"Authorization": f"Bearer {cluster.token}", "Content-Length": "1000"})
        time.sleep(0.3)
        for router in cluster.routers[:1 if is_control else 2]:
            router.stop_process()
        statuses = [send_request(address, cluster.token, "DELETE", f"/v1/orgs/acme/groups/staff/members/user:u{index}?version=2") for index in range(REVOCATION_COUNT)]
        assert cluster.send_request("GET", "/readyz", router_index=2)[0] == 200
        return [200] * REVOCATION_COUNT, statuses


if __name__ == "__main__":
    run_case(run_scenario)

"""One router fails only the speed check, and the other stops. Behind deploy/haproxy/haproxy.cfg, the first must get the next revocation.

The routers are stubs, since a real one cannot be made to fail that check at a given moment. With --control, the first passes it.
"""
import http.client
import os
import socket
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import poll_until, run_case

# HAProxy removes a router after two failed checks.
MIN_CHECK_COUNT = 4


class StubRouter(ThreadingHTTPServer):
    def __init__(self, speed_status: int) -> None:
        super().__init__(("127.0.0.1", 0), StubHandler)
        self.speed_status, self.speed_check_count = speed_status, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()


class StubHandler(BaseHTTPRequestHandler):
    server: StubRouter

    def do_GET(self) -> None:
        is_speed_check = self.path.endswith("?check=speed")
        self.server.speed_check_count += is_speed_check
        self.send_response(self.server.speed_status if is_speed_check else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_DELETE = do_GET

    def log_message(self, *_: object) -> None:
        pass


def run_scenario(is_control: bool) -> tuple[object, object]:
    slow_router, stopping_router = StubRouter(200 if is_control else 503), StubRouter(200)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    variables = {f"ROUTER{index + 1}_ADDRESS": f"127.0.0.1:{router.server_port}" for index, router in enumerate([slow_router, slow_router, stopping_router])}
    proxy = subprocess.Popen(["haproxy", "-f", f"{os.environ['GENSWITCH_SOURCE']}/deploy/haproxy/haproxy.cfg"],
                             env=os.environ | variables | {"LISTEN_ADDRESS": address}, stderr=subprocess.DEVNULL)
    try:
        assert poll_until(lambda: slow_router.speed_check_count >= 2 * MIN_CHECK_COUNT, 30)
        stopping_router.shutdown()
        stopping_router.server_close()
        connection = http.client.HTTPConnection(address, timeout=30)
        connection.request("DELETE", "/v1/orgs/acme/groups/staff/members/user:ann?version=2")
        return 200, connection.getresponse().status
    finally:
        proxy.kill()
        proxy.wait()


if __name__ == "__main__":
    run_case(run_scenario)

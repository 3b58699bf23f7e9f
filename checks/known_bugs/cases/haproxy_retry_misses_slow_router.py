"""One router fails only the strict health check, and the other stops. Behind deploy/haproxy/haproxy.cfg, the first must get the next revocation.

The routers are stubs, since a real one cannot be made to fail that check at a given moment. With --control, the first passes every check.
"""
import http.client
import os
import socket
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import poll_until, run_case

# Each failure and each pause lasts for two or three checks: too long for "fall 2", and too short for "fall 4" and "rise 6".
FAILURE_SECONDS = 1.25
# Four checkers call the slow stub, each twice a second.
MIN_CHECK_COUNT = 40


class StubRouter(ThreadingHTTPServer):
    def __init__(self, is_slow: bool) -> None:
        super().__init__(("127.0.0.1", 0), StubHandler)
        self.is_slow, self.check_count = is_slow, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()


class StubHandler(BaseHTTPRequestHandler):
    server: StubRouter

    def do_GET(self) -> None:
        is_check = self.path == "/readyz"
        self.server.check_count += is_check
        is_failing = is_check and self.server.is_slow and time.monotonic() // FAILURE_SECONDS % 2 == 0
        self.send_response(503 if is_failing else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_DELETE = do_GET

    def log_message(self, *_: object) -> None:
        pass


def run_scenario(is_control: bool) -> tuple[object, object]:
    slow_router, stopping_router = StubRouter(not is_control), StubRouter(False)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    variables = {f"ROUTER{index + 1}_ADDRESS": f"127.0.0.1:{router.server_port}" for index, router in enumerate([slow_router, slow_router, stopping_router])}
    proxy = subprocess.Popen(["haproxy", "-f", f"{os.environ['GENSWITCH_SOURCE']}/deploy/haproxy/haproxy.cfg"],
                             env=os.environ | variables | {"LISTEN_ADDRESS": address}, stderr=subprocess.DEVNULL)
    try:
        assert poll_until(lambda: slow_router.check_count >= MIN_CHECK_COUNT, 30)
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

"""A cutover that a proxy forwards only after its retry and a rollback must not undo that rollback.

With --control, the cutover has `if_epoch`.
"""
import contextlib
import http.client
import json
import socket

from local_cluster import log_event, run_case, start_cluster

CUTOVER_PATH = "/v1/generations/g2/cutover"
TIMEOUT_SECONDS = 45
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def buffer_request(token: str, body: dict[str, int]) -> bytes:
    """Return the bytes that a proxy has received from a client that sent a cutover and disconnected."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with contextlib.closing(http.client.HTTPConnection(*listener.getsockname(), timeout=TIMEOUT_SECONDS)) as client:
            client.request("POST", CUTOVER_PATH, json.dumps(body), {"Authorization": f"Bearer {token}"})
        with listener.accept()[0] as connection, connection.makefile("rb") as reader:
            return reader.read()


def forward_request(address: str, request: bytes) -> tuple[int, str | None]:
    """Return the status and the error code of the router's response."""
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection, http.client.HTTPResponse(connection) as response:
        connection.sendall(request)
        response.begin()
        return response.status, json.load(response).get("code")


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as cluster:
        cluster.put_document("t-1", 1, "ticket")
        cluster.build_generation("g2")
        body = {"if_epoch": cluster.require_success("GET", "/v1/route")["epoch"]} if is_control else {}
        delayed_request = buffer_request(cluster.token, body)
        cluster.require_success("POST", CUTOVER_PATH, body)
        cluster.require_success("POST", "/v1/rollback", {"from": "g2"})
        assert cluster.require_success("GET", "/v1/route")["active"] == "g1"
        status, code = forward_request(cluster.routers[0].get_flag("--listen"), delayed_request)
        log_event(f"delayed cutover: status={status} code={code}")
        assert status in (200, 400, 409, 428) and code != "gate_failed", (status, code)
        return "active=g1", f"active={cluster.require_success('GET', '/v1/route')['active']}"


if __name__ == "__main__":
    run_case(run_scenario)

"""A client sends a whole request and shuts down its sending side, as `nc -N` and socat do. A healthy cluster must answer it correctly.

With --control, the sending side stays open.
"""
import json
import socket
import sys
import traceback

from local_cluster import start_cluster


def send_raw_request(cluster, method, path, body, shuts_down):
    host, port = cluster.routers[0].get_flag("--listen").split(":")
    with socket.create_connection((host, int(port)), timeout=15) as connection:
        connection.sendall(f"{method} {path} HTTP/1.0\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        if shuts_down:
            connection.shutdown(socket.SHUT_WR)
        header, _, content = connection.makefile("rb").read().partition(b"\r\n\r\n")
    return (int(header.split()[1]), json.loads(content)) if header else (0, {})


def run_scenario(is_control):
    with start_cluster("--partitions", "3") as cluster:
        assert cluster.wait_until_healthy()
        status, _ = send_raw_request(cluster, "POST", "/v1/orgs/acme/search", '{"query": "ticket", "user": "ann"}', not is_control)
    print(f"expected: the search returns 200; actual: {status}")
    return status == 200


if __name__ == "__main__":
    try:
        has_passed = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if has_passed else 1)

"""A ticket's text has a version that the database never issued. Its comment is deleted, its requester changes, and the feeder's responses are lost.

--control omits that version.
"""
import contextlib
import http.server
import os
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Iterator

from local_cluster import Cluster, poll_until, start_cluster

EXAMPLE_DIRECTORY = os.path.join(os.environ["GENSWITCH_SOURCE"], "examples", "postgresql")
DOCUMENT_PATH = "/v1/orgs/acme/documents/ticket-1"


def run_sql(*arguments: str) -> None:
    subprocess.run(["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", *arguments], check=True, cwd=EXAMPLE_DIRECTORY)


@contextlib.contextmanager
def run_feeder(cluster: Cluster) -> Iterator[None]:
    class ResponseDroppingProxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            cluster.send_request("POST", self.path, self.rfile.read(int(self.headers["Content-Length"])))

    feeder_path = f"{cluster.directory}/feeder"
    subprocess.run(["go", "build", "-trimpath", "-o", feeder_path, "."], cwd=EXAMPLE_DIRECTORY, check=True)
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ResponseDroppingProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    environment = {"GENSWITCH_URL": f"http://127.0.0.1:{proxy.server_port}", "GENSWITCH_TOKEN": cluster.token, "DATABASE_URL": ""}
    with subprocess.Popen([feeder_path], stderr=subprocess.DEVNULL, env=os.environ | environment) as feeder:
        try:
            yield
        finally:
            feeder.kill()


def run_scenario(is_control: bool) -> int:
    run_sql("-f", "helpdesk.sql", "-c", "INSERT INTO tickets VALUES ('acme', 1, 'login', 'open', 'ann', 'support')",
            "-c", "INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'password')", "-f", "outbox.sql")
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.require_success("PUT", DOCUMENT_PATH, {"version": 1 if is_control else 9 * 10**18, "body": "password", "acl": {"version": 1, "allow": ["user:ann"]}})
        run_sql("-c", "DELETE FROM comments; UPDATE tickets SET requester = 'eve'")
        with run_feeder(cluster):
            assert poll_until(lambda: cluster.send_request("GET", DOCUMENT_PATH + "?user=ann")[0] == 404, 30)
            is_readable = poll_until(lambda: cluster.send_request("GET", DOCUMENT_PATH + "?user=eve")[0] == 200, 30)
            body = cluster.require_success("GET", DOCUMENT_PATH + "?user=eve").get("body") if is_readable else None
    print(f"expected: the new requester does not read 'password'; actual: body={body!r}")
    return int(body == "password")


def run_with_database() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    result = subprocess.run(["pg_virtualenv", "-t", sys.executable, *sys.argv, "--has-database"],
                            env=os.environ | {"PGPORT": str(port)}, stdout=subprocess.PIPE, text=True)
    print(next(line for line in result.stdout.splitlines() if line.startswith("expected")))
    return result.returncode


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv) if "--has-database" in sys.argv else run_with_database())
    except Exception:
        traceback.print_exc()
        sys.exit(2)

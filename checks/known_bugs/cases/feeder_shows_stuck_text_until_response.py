"""A ticket's text has a version that the database never issued. Its comment is deleted, its requester changes, and the feeder's responses are lost.

--control omits that version.
"""
import contextlib
import http.server
import threading

from local_cluster import Cluster, poll_until, start_cluster
from postgresql_feeder import run_case_with_database, run_sql, start_feeder

DOCUMENT_PATH = "/v1/orgs/acme/documents/ticket-1"


def run_feeder(cluster: Cluster) -> contextlib.AbstractContextManager[None]:
    class ResponseDroppingProxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            cluster.send_request("POST", self.path, self.rfile.read(int(self.headers["Content-Length"])))

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ResponseDroppingProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return start_feeder(cluster, f"http://127.0.0.1:{proxy.server_port}")


def run_scenario(is_control: bool) -> tuple[str, str]:
    run_sql("-f", "helpdesk.sql", "-c", "INSERT INTO tickets VALUES ('acme', 1, 'login', 'open', 'ann', 'support')",
            "-c", "INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, 'password')", "-f", "outbox.sql")
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.require_success("PUT", DOCUMENT_PATH, {"version": 1 if is_control else 9 * 10**18, "body": "password", "acl": {"version": 1, "allow": ["user:ann"]}})
        run_sql("-c", "DELETE FROM comments; UPDATE tickets SET requester = 'eve'")
        with run_feeder(cluster):
            assert poll_until(lambda: cluster.send_request("GET", DOCUMENT_PATH + "?user=ann")[0] == 404, 30)
            is_readable = poll_until(lambda: cluster.send_request("GET", DOCUMENT_PATH + "?user=eve")[0] == 200, 30)
            body = cluster.require_success("GET", DOCUMENT_PATH + "?user=eve").get("body") if is_readable else None
    return "is_password_readable=False", f"is_password_readable={body == 'password'}"


if __name__ == "__main__":
    run_case_with_database(run_scenario)

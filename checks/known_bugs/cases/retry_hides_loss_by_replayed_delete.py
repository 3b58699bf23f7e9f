"""A replayed delete that may be part of a repaired mistake displaces the repaired document. lost_version must report that, even if a bulk response is lost once.

--control loses no response.
"""
import http.server
import json
import threading

from local_cluster import Cluster, log_event, run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")
MISTAKEN_DELETE_VERSION, STUCK_VERSION = 50, 1000
DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"


def start_proxy(cluster: Cluster, drops_responses: bool) -> str:
    """Return the URL of a proxy. With drops_responses, it closes the connection instead of forwarding the first response to each bulk body."""
    forwarded_bodies: set[bytes] = set()

    class ResponseDroppingProxy(http.server.BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, response = cluster.send_request(self.command, self.path, body or None)
            if drops_responses and body and body not in forwarded_bodies:
                forwarded_bodies.add(body)
                log_event("dropped the response", response["items"])
                return
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(json.dumps(response).encode())

        do_GET = do_POST = forward_request

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ResponseDroppingProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_port}"


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as primary, start_cluster(*FLAGS) as restored:
        primary.put_document("t-1", 1, "first text")
        primary.require_success("DELETE", f"{DOCUMENT_PATH}?version={MISTAKEN_DELETE_VERSION}")
        assert primary.run_command("export", "older.ndjson")[0] == 0
        primary.require_success("PUT", DOCUMENT_PATH, {"version": STUCK_VERSION, "body": "mistake"})
        assert restored.import_backup(primary) == 0
        restored.require_success("POST", "/v1/orgs/acme/repair", {
            "stuck_version": STUCK_VERSION, "min_stuck_version": STUCK_VERSION,
            "write": {"op": "put", "org": "acme", "id": "t-1", "version": 2, "body": "current text"}})
        assert restored.require_success("GET", DOCUMENT_PATH)["version"] == 2
        exit_code, output = restored.run_command("import", f"{primary.directory}/older.ndjson", "--url", start_proxy(restored, not is_control), "--token", restored.token)
        status, document = restored.send_request("GET", DOCUMENT_PATH)
        log_event(f"exit code {exit_code}: {output!r}; document: {status} {document}")
        return "is_silently_lost=False", f"is_silently_lost={exit_code == 0 and status == 404}"


if __name__ == "__main__":
    run_case(run_scenario)

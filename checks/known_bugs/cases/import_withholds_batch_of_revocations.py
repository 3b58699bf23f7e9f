"""An import must send a revocation in its second batch while its first is refused, although both edit another document.

A proxy answers 429 to the first batch REFUSAL_COUNT times. With --control, the batches edit different documents.
"""
import http.server
import json
import threading

from local_cluster import run_case, start_cluster

FILLER_COUNT, REFUSAL_COUNT = 2100, 10


def run_scenario(is_control: bool) -> tuple[str, str]:
    lines = [{"op": "put", "id": "t-2", "version": 1, "body": "printer"},
             *({"op": "remove_member", "group": "sales", "principal": f"user:u{index}", "version": 1} for index in range(FILLER_COUNT)),
             {"op": "set_attributes", "id": "t-3" if is_control else "t-2", "version": 2, "attributes": {"status": "closed"}},
             {"op": "set_acl", "id": "t-1", "version": 2, "allow": []}]
    read_statuses: list[int] = []

    class RefusingProxy(http.server.BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if b"printer" in body and len(read_statuses) < REFUSAL_COUNT:
                read_statuses.append(cluster.send_request("GET", "/v1/orgs/acme/documents/t-1?user=eve")[0])
                status, response = 429, {"code": "overloaded"}
            else:
                status, response = cluster.send_request(self.command, self.path, body or None)
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(json.dumps(response).encode())

        do_GET = do_POST = forward_request

    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, http.server.ThreadingHTTPServer(("127.0.0.1", 0), RefusingProxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        cluster.put_document("t-1", 1, "ticket", allow=["user:eve"])
        exit_code, output = cluster.run_command("import", "-", "--org", "acme", "--url", f"http://127.0.0.1:{proxy.server_port}", "--token", cluster.token,
                                                input="\n".join(map(json.dumps, lines)))
        assert exit_code == 0 and read_statuses[REFUSAL_COUNT - 1] in (200, 404), output
        return "status=404", f"status={read_statuses[-1]}"


if __name__ == "__main__":
    run_case(run_scenario)
